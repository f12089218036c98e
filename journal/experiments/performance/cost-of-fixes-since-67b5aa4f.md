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

**Not measured.** Peak rates, holds, refunds, sales and failovers. The profile for the compiler's optimization is still that of 67b5aa4f.
