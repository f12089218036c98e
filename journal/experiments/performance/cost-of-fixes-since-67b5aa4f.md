# The cost of the fixes since 67b5aa4f

**Question.** Do the time bounds, the admission by work and the other fixes up to 0ae21600 slow plain checkouts?

**Method.** `dev --zone-rtt 2ms` and `bench --ramp-up --warmup 4s` with the default workload, on an otherwise idle machine of 32 cores (AMD EPYC). The two builds alternated, three runs each. No audit ran.
Cores are the nodes' CPU time over the measured interval. Each cell has the three runs in their order.

| Load | Build | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 350,000/s for 20 s | 67b5aa4f | 16.6, 15.6, 17.7 | 37, 28, 33 | 14.3, 13.5, 13.7 |
| | 0ae21600 | 15.9, 15.6, 17.4 | 29, 29, 31 | 13.5, 13.2, 13.7 |
| 15,000/s for 15 s | 67b5aa4f | 8.8, 9.1, 9.6 | 13, 13, 14 | 1.8, 1.8, 1.9 |
| | 0ae21600 | 9.2, 9.0, 9.6 | 14, 14, 15 | 1.8, 1.8, 1.9 |
| 40,000/s for 15 s, all nodes on two cores | 67b5aa4f | 10.9, 11.9, 11.9 | 23, 26, 28 | 1.6, 1.6, 1.6 |
| | 0ae21600 | 11.6, 15.9, 14.3 | 23, 37, 31 | 1.6, 1.7, 1.6 |

**Result.** The first load shows no cost, and the second at most 1 ms of p99. On two cores, the median p50 is 14.3 ms against 11.9 ms, which is outside the earlier build's range. Its cause is unknown.

[The release's check](../testing/release-check.md#what-the-fixes-cost) has the final build.

**Not measured here.** Peak rates, holds, refunds, sales and failovers. The profile for the compiler's optimization is still that of 67b5aa4f.

## The two cores again

Both builds ran at the same time on two cores each of a shared machine, and then swapped cores. The later build is 4b6847b0. Cells are the median second's p50 in ms, and the cores.

| Load | 67b5aa4f | Later |
|---|---|---|
| 24,000/s, logs in memory | 22.5, 12.2; 1.64, 1.53 | 23.0, 11.8; 1.62, 1.52 |
| 28,000/s, logs on disk, no profile for the compiler | 32.1, 23.8; 1.64, 1.62 | 38.4, 24.4; 1.66, 1.66 |

**No single cause was found.** Rounds, syncs and socket writes per second did not rise. The later build needs at most 2% more CPU time, and two profiles showed no new function above 1%, apart from
changes of inlining. At 85% of the two cores, that can add a few ms, but one build's p50 also moved from 12 to 23 ms within a minute.
