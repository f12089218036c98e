# The check of the release after 67b5aa4f

The product code is that of 42d906e2, to which 6627e180 returned. Unless a row says otherwise, the checks ran on it, beside each other on one machine of 32 cores.

| Check | Result |
|---|---|
| [Clients' histories](release-check-histories.md) under kills, pauses, cuts, power losses, resizes and a rolling upgrade | One run of each kind passed. Earlier runs found [false declines after a leader's start](../../bugs/commit/first-readings-lowered-upper-bound.md). |
| The testers' cases of losses, wrong answers and retired machines (N101 to N137) | 49 of 51. N114 and N132 fail, as argued. |
| Those of collapses (N138 to N147), and N12 | All passed three times, on eight cores each. Two of the runs overlapped. |
| Those of outages and tools (N148 to N175) | 39 of 41. N169's decline leaves the authorization unused, as released. One case of N166 runs the former manual's loop, and its adapted copy passes. |
| The cases of N1 to N79 | 130 of 131. N51 is `reboot-other-set`. |
| Acceptance checks of the API | 13 of 15. Two reboots beside dead members are `reboot-dead-member`, and fail with 67b5aa4f too. |
| The independent verifier | 147 of 147 contract cases over each protocol, and six variants of a lost disk |
| Simulator seeds 8,000,000 to 8,099,999 | One failed: [a hold waited for 20 s](../../bugs/commit/clock-jump-froze-confirmed-time.md). It is open. |
| The Go examples of 0164697, 665f19a, 47213b0 and 67b5aa4f, and the last one's TypeScript example | They compile. The tests open each release's data and backups, and roll from 67b5aa4f and back. |

Earlier builds of that day had one failure in 60,000 seeds, [an error of the checker](intermittent-tests.md), and one in 25,000, for which f14547b7 was undone.
With that commit, a set-up of N119 failed once, because its chosen node did not become the leader on busy cores.

## What the fixes cost

The builds alternated on an otherwise idle machine of 32 cores, three runs each per series. Cells have the runs in their order.

| Load | Build | p50, ms | p99, ms | Longest wait, ms | Cores | Steal, % |
|---|---|---|---|---|---|---|
| Standard, 350,000/s for 120 s, first series | 67b5aa4f | 15.6, 15.9, 20.2 | 32, 29, 49 | 168, 192, 100 | 14.3, 13.0, 14.1 | 0.6, 0.0, 6.7 |
| | New | 46.6, 36.9, 16.6 | 197, 6,029, 166 | 834, 11,048, 924 | 14.1, 14.4, 13.9 | 19.6, 17.4, 6.0 |
| The same, second series | 67b5aa4f | 18.4, 16.0, 16.9 | 190, 29, 229 | 1,080, 206, 778 | 14.8, 13.3, 13.5 | 3.8, 0.0, 0.1 |
| | New | 15.9, 15.2, 16.0 | 31, 29, 30 | 119, 62, 55 | 14.3, 13.4, 13.6 | 0.5, 0.0, 0.1 |
| A sale with a paused zone and one core per node, 75,000/s | 67b5aa4f | 55, 54, 52 | 3,637, 3,342, 3,080 | 8,213, 6,463, 5,294 | 6.2, 6.2, 6.1 | 0.0 |
| | New | 27, 44, 29 | 135, 229, 135 | 906, 988, 957 | 6.3, 6.5, 6.4 | 0.0, 1.1, 0.0 |
| The same at 120,000/s | 67b5aa4f | 188, 191, 291 | 25,952, 23,069, 27,525 | 35,899, 33,521, 37,337 | 6.3, 6.2, 6.2 | 0.1, 0.0, 0.5 |
| | New | 205, 229, 182 | 23,331, 25,690, 15,860 | 32,232, 36,832, 21,938 | 6.4, 6.4, 6.1 | 2.3, 4.4, 0.0 |

All three new runs of the first series had over 3% steal time and decide nothing, which is why it was repeated. Its second run had 653,286 errors.
In the runs with less, the standard workload shows no cost. At 120,000/s the sale overloads both builds, with 0.1 to 1.7 million errors per run.
