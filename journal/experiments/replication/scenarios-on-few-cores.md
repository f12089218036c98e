# Failure scenarios on six to twelve cores

These are the results of `checkoutdb scenario` on the second release: one run of each case at 15,000 checkouts/s, with at most 4.5% steal time. Ten nodes and the load shared twelve vCPUs of a VM (AMD EPYC), or six with
`--accounts 100000` in the first four rows. Every safety check and audit passed. Misses are bold.

| Scenario | Cases `ok` | Longest wait | Other figures |
|---|---|---|---|
| `split`, `rollback` | 16 of 16 | | No answer from a minority, and no lost checkout |
| `stall`, `duplicates`, `step` | 3 of 3 | 377 ms in `stall` | p99 44 ms with duplicates, and 51 ms in the step's first second |
| `backlog` | 3 of 3 | | Nothing in doubt 450 to 512 ms after the election |
| `failover/isolate-zone` | 3 of 3 | 326 ms | At most 135 ms on rejoining |
| `failover/kill` and `pause`, one leader | 6 of 6 | Killed: 118 to 184 ms. Paused: 251 to 309 ms. | At most 88 ms on rejoining |
| `failover/kill-zone` | 2 of 3 | 233 ms | On rejoining 91, 100 and **223 ms**; on six vCPUs **up to 3.9 s, with failed requests** |
| `outage`, a zone | 2 of 2 | Killed: 192 ms. Isolated: 267 ms. | On rejoining 127 and 98 ms |
| `rejoin` | 2 of 7 | | p99 of 36 to **64 ms** during the transfer |
| `slow` | 10 of 19 | 374 ms | At most one election. The worst second's p99 is 33 to **94 ms**. |
| `degraded` | 6 of 12 | 371 ms | The same p99 is 30 to **124 ms**. |

A node that returns applies its backlog as fast as it can, and on shared cores it competes with the leaders.

At 5,000 checkouts/s and 2 to 12% steal time, all 13 cases of `links` and `disk` were `ok`, with waits of at most 318 and 84 ms.

At 3,000 checkouts/s and 3 to 12% steal time, the longest wait was 80, 86 and 126 ms in `failover/kill-order`, and 279, 472 and **689 ms** in `failover/pause-order`.
Three other runs of the latter, with at most 1% steal time, had 251 to 259 ms.
