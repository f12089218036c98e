# Batch intervals

These intervals were replaced by [rounds](rounds.md).

**Problem.** On virtual machines a message costs 70 to 120 µs of CPU and a sync about 150 µs, while a checkout in a batch
costs about 3 µs per replica. Ten nodes used 13 cores at 15,000/s and about the same at 150,000/s batched.

| Option | Result |
|---|---|
| Send at once; batches form only when a queue does | Uses all cores before batches grow, and starves the load generator. Not built. |
| A fixed 1 ms (the `baseline` commit) | 150,000/s offered, one per request: 76,000, 100,000 and 115,000/s committed |
| **Intervals that grow with the measured rate** | The same load: 108,000, 118,000 and 129,000/s; no change at 15,000/s |
| The same with intervals 1.7 to 2 times as long | 7% less CPU at 150,000/s (one run); adopted |

An idle group or stream sends at once, so a single request never waits for an interval.

Pacing by the size of the last batch was rejected on paper: a longer interval makes a larger batch, which feeds back.
Go's timers round up to about 1.1 ms in an idle process, so intervals under 1 ms are not worth setting.

## Shorter intervals

With ten vCPUs idle at 150,000/s, entries every 3 ms, batches every 2 ms and polls every 2.5 ms (instead of 5, 3 and 4) lowered p50 by 3 to 5 ms for
1.2 more cores. In three alternating runs of a step to 150,000/s, p99 was 57 to 64 ms against 43 to 58 ms, and with 2, 1.5 and 1.5 ms it was 55 to 75 ms. Not adopted.
