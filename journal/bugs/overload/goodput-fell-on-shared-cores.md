# `scenario overload` committed a quarter less than release 67b5aa4f

**Found by** the [runs for the speed goals](../../experiments/performance/speed-goals-since-67b5aa4f.md#overload), before any release had it: 39,000 to 54,000 commits/s against 61,000 to 65,000, with slower answers and 429s.

**Method.** Each run is `scenario overload --capacity 60000` on ten cores of a 32-core machine, beside two others. The variants rotated through the three positions. Each table has its own host, and omits that host's first round, in which the generators lagged by seconds.

| Build | Commits, thousands/s | Mean |
|---|---|--:|
| 67b5aa4f | 41, 62, 39, 67, 50 | 51 |
| 4b6847b0 | 57, 64, 56, 59, 47 | 56 |
| 0fcbc3bd | 33, 54, 50, 49, 44 | 46 |
| 0fcbc3bd without the heap's huge pages | 42, 49, 43, 59, 57, 31 | 47 |
| 0fcbc3bd with the admission of 4b6847b0 | 47, 45, 52, 60, 59, 54 | 53 |
| 0fcbc3bd without [Raft between steps](../../decisions/performance/raft-between-steps.md) | 46, 48, 53, 58, 60, 59 | 54 |

| Change to 0fcbc3bd | Commits, thousands/s | Mean | Medians of a 429, ms |
|---|---|--:|---|
| None | 40, 35, 41, 43, 41 | 40 | 122, 62, 31, 31, 63 |
| No HTTP/1.1 pings in the client | 35, 40, 36, 38, 44 | 38 | 76, 53, 32, 54, 21 |
| Batches stay at the leader | 41, 37, 31, 40, 58 | 41 | 10, 14, 121, 45, 19 |
| That, and no Raft between steps | 45, 46, 57, 58, 58, 51 | 53 | 73, 65, 108, 6, 72, 52 |
| Batches stay, a target of 100 ms and the smaller window | 41, 47, 50, 53, 50, 48 | 48 | 46, 14, 32, 17, 28, 46 |
| All of them | 43, 51, 48, 55, 53, 66 | 53 | 37, 4, 170, 33, 25, 23 |

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Serving Raft between steps. With ten nodes on two cores, the kernel's share rose from about 25 to 28%, and single seconds fell to a third of the rate. Why those seconds fell was not traced. | It is off while other processes saturate the cores of nodes that share a machine, by the failure detector's measure. A node with its own core keeps it. | `TestLongIterationKeepsItsBatchOnContendedCores` |
| The gateway's target had risen from 100 to 150 ms per call. A batch is answered only with its slowest call. Switched within runs, the median checkout took 207 ms against 152. | The limit of batches aims at 100 ms again. Single requests keep 150. | `TestLimitOfBatchesSettlesAtServiceTime` |
| The release has the same rule: an HTTP/1.1 client sent its batches to followers while some waited for a connection to the leader. Five gateways then accepted 8,400 checkouts each. The leader shed most of them after 300 to 800 ms, and a slow host collapsed for seconds. | Batches of over 20 checkouts wait for the leader. A handshake costs less than forwarding one. | `TestBatchesStayAtLeaderThatLacksConnections` |

## Result

On a third host, with up to 4% steal time, each column ran at the same time:

| Build | Commits, thousands/s | Medians of a 429, ms |
|---|---|---|
| 67b5aa4f | 44, 49, 38, 39, 19, 3, 39, 30 | 247, 157, 163, 133, 178, 622, 137, 57 |
| All three fixes | 44, 48, 38, 34, 28, 32, 38, 29 | 96, 70, 198, 12, 87, 107, 67, 180 |
| The same with a target of 150 ms | 43, 47, 41, 37, 28, 32, 31, 25 | 198, 58, 32, 40, 91, 63, 190, 174 |

Four alternating runs each of the whole scenario, alone on a fourth host, **did not confirm it**. The release committed 22,000, 37,000, 45,000 and 13,000/s, and the fixed build 17,000, 22,000, 22,000 and 28,000/s.
Seven of them had 1.1 to 2.7% steal time over all 32 cores, of which about four were in use, and the searches found capacities of 27,000 to 76,000/s. The figures of the manual therefore still need a quiet machine.

The median of a 429 still often misses 50 ms. Once the gateway limits the batches, the leader has room for the scenario's single probes. So only 2 to 280 of 2,000 probes get 429, in the traces mostly while the leader tells the overload from a stall.

**Wrong guesses.** The heap's huge pages and the client's pings changed nothing. The leader's larger window did not change the latency, since the gateway's limit binds first, and it stays.
`perf` showed the same shares for 4b6847b0 and 0fcbc3bd. Five switches within 120 overloads of 6 s, four clusters at a time, gave no effect on the commits beyond two standard errors.

**Cost.** A busy node that shares its machine reads `/proc/stat` up to 20 times per second. On contended cores, a hop has the release's latency again. A cold HTTP/1.1 client's batches wait for their connections. No format changes.

## On a quiet machine

Three alternating runs of the whole scenario, with at most 0.2% steal time: 9f655c9c committed 39,100, 50,700 and 52,400/s, and 67b5aa4f 43,900, 55,600 and 60,200/s. That is 9 to 13% less in each pair, where it had been about a quarter. The rest is unexplained.

The sale at 85,000/s with a core per node lost nothing by the fixes since 0fcbc3bd. Its longest waits were 4,162, 910 and 924 ms, against 8,429, 2,847 and 1,051 ms. Its worst later p99s were 1,278, 223 and 219 ms, against 4,850, 877 and 479 ms.
