# Loops are placed on threads by load

**Problem.** A thread other than the shared one ran exactly one loop ([runtime.md](runtime.md)). With ten nodes on ten cores a node has 5 threads for 11 loops,
so seven loops stayed on the thread that runs Raft, and it saturated while the other four were 30% busy.

| Option | Result |
|---|---|
| No limit on threads | A thread keeps its processor while it waits, so `GOMAXPROCS` would have to follow, and the collector's share with it. It also pays a wake-up per loop. |
| Fewer loops on small machines | The group count is fixed when the cluster is created, and machines differ. Not built. |
| **Any thread runs several loops; one planner splits and merges them** | Below |

The planner (`eventloop/placement`) is a pure function of each loop's load per 25 ms. A thread above 75% gives up its loops, busiest first, to free threads and then to the
least loaded ones. Two threads merge when their recent peaks sum to less than 50%. The shared thread counts as 25 points busier than it is, and keeps the log.
The watchdog now covers every thread, because a blocked replica can share one with a gateway.

Ten nodes on ten cores of a busy machine, 150,000/s for 5 s, alternating; steal 0.2 to 1.3%:

| | p50, ms | p99, ms |
|---|---|---|
| One loop per thread | 512, 3,211, 414 | 4,915, 6,750, 4,981 |
| Placement | 33, 41 | 104, 109 |

**What failed.** The first version kept a loop that the watchdog had isolated on its own thread while it was busy. On a loaded machine any step can last 10 ms, so the
order leader crept to 10 threads with a limit of 5. Threads above the limit are now merged as soon as no step has blocked for 150 ms.

A second trap came with [overlapping rounds](overlapping-rounds.md), which keep a leader's one thread about 60% busy at 15,000/s on a crowded machine. One window above 75% split it,
and the parts summed to 78%, because they no longer shared rounds, so they never merged: 2.7 cores instead of 2.3 with the split forced. A split now needs 90% in one window or a mean
of 75%, and all loops rejoin when their sum is below 75%.

**Not built: `GOMAXPROCS` that follows the thread count.** Followers keep 28 processors for 3 threads, and each collection wakes them all. With 10, p99 at 200,000/s was 92 and 92 ms
against 115 and 106, and at 450,000/s 129 against 160, at equal CPU time. That is within the noise, and a new leader would wait for its processors.

**The load simulator still models one loop per further thread.** A first port to the planner gave `TestOverloadKeepsGoodputInEachSecond` a p99 of 54 ms against its limit of 50,
with twenty threads on two cores, and its tunnel model counts running threads. The cause was not examined, and the port was not kept.
