# Explicit decision or parallel commit

**Problem.** A checkout waits for two quorum rounds in sequence: the prepares, then the decision. Parallel commit writes a
staging record together with the prepares, and answers once that record and all votes are durable.

Commit `2b25684` has the failure-free path of parallel commit; the next commit removes it. Three alternating runs each,
32 cores, 2 ms between zones, no reads:

| | Explicit decision | Parallel commit |
|---|---|---|
| 15,000/s: p50 | 11.5, 11.9, 11.5 ms | 7.9, 7.9, 7.9 ms |
| 15,000/s: p99 | 14.8, 15.4, 14.3 ms | 11.4, 11.1, 11.0 ms |
| 150,000/s batched: p50 | 22.5, 16.9, 15.9 ms | 12.9, 12.2, 11.5 ms |
| 150,000/s batched: p99 | 166, 30.5, 30.7 ms | 71.7, 49.7, 24.3 ms |
| 150,000/s batched: node CPU | 67.7, 63.0, 61.9 s | 65.1, 63.5, 60.8 s |
| 150,000/s batched: peak memory | 755, 694, 679 MiB | 886, 839, 790 MiB |

The guess was that writing each request twice would cost throughput. It did not show; the gain is 3.6 ms, and no capacity.

**Not adopted.** The prototype has no recovery, so it was never run in the simulator, and the figures are its best case.
A safe version changes what a new coordinator may do:

- It could not abort undecided attempts by its first entry. It would have to ask every participant of each staged attempt,
  so one unreachable inventory group would block those keys, their customers' later commits, and order lists.
- An acknowledged checkout would have no quorum-written decision, which the design promises.
- Purchase limits, refund status and cancel are decided after the votes, so they would need the second round anyway.

The explicit decision meets the latency targets (p50 12 ms, p99 20 ms), and capacity is limited by CPU, not by rounds.
