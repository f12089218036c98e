# Every follower applies the log

**Question.** A prototype whose followers only stored the leader's finished sstables saved 7.5 of 38 µs. It could be adopted only if a leader and then its
successor can fail late in a peak with no longer wait than before, and if a leader's damaged file cannot spread.

It was not built again. These figures are derived from a profile at 300,000/s (0.1% steal), after [the other gains](../../experiments/performance/apply-cost-2.md).
One follower of each group takes 2.6 µs of 39.8: 0.91 for participants, 0.33 for orders, 0.19 for decompression, 0.93 for checkpoints and 0.26 for merges.
Receiving its 130 bytes of files instead would take about 0.4 µs, at the 3 ns per byte that entries cost.

| Followers that only store files | Gain | Two failures in a row | A wrong file |
|---|--:|---|---|
| 4 | 8.8 µs | The first successor replays up to 1.5 write buffers, or 375,000 payments at 0.45 µs: 170 ms per group, against a failover of 90 ms. It also has no cached account. | Reaches all five |
| 3 | 6.6 µs | The second successor does. | Reaches four |
| 2, with an applying replica in each zone | 4.4 µs, 11% | No longer wait, if elections and leader placement avoid both | Reaches three, or two if they copy from different replicas |
| **0** | | | Stays on one |

**Rejected.** Only the third row meets the first condition, and none meets the second. Checksums stop damage on a disk or a link. But a bit that flips in a
write buffer gets a valid checksum, and replicas checkpoint at different indexes, so no other replica has a file to compare it with. Finding it means applying the log.
The files would also more than double the traffic between zones to those members, and two of five replicas could not take over a busy node's groups.

## Applying less often

Followers apply every 25 ms, each time with cold caches.

| Interval | Followers' participants, µs per checkout | Simulated zone failure at 85,000/s on one core per node |
|---|---|---|
| 25 ms | 7.3 and 8.1 at 60,000/s; later 6.3 and 5.9 at 50,000/s | p50 47 and 51 ms; longest wait 0.4 s, or 1.2 s without a retry budget |
| 200 ms; 500 ms | 5.4; 5.5 | |
| 100 ms or 48 KiB | 5.0 and 4.8 at 50,000/s | p50 55 and 56 ms; 0.5 s and 2.7 s |

**Rejected.** It saves 1 to 2 µs at moderate rates, where the first prototype's totals had hidden the gain in their noise. But with a zone lost every follower is in the quorum, and on one core its longer
apply delays its acknowledgements.
