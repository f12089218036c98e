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

**The load simulator** [uses the planner](../../experiments/testing/review-of-loosened-tests.md#the-real-planner-u70). A first port to the planner gave `TestOverloadKeepsGoodputInEachSecond` a p99 of 54 ms against its limit of 50,
with twenty threads on two cores, and its tunnel model counts running threads. The cause was not examined, and the port was not kept.

## Followers apply in the background

**Problem.** In the retail mix a follower is also a gateway, and needs 0.6 to 1.3 cores. Its replicas applied a tick's entries in one burst, ahead of the next log write, its
acknowledgement and all clients. Above 75% its loops scattered over up to nine threads, each with its own gateway, messages and wake-ups.

A replica that does not lead is now a background loop. It runs after the iteration's writes, in slices of 0.2 ms, or as long as the rest of the iteration took.
Background loops leave a busy thread first and together, and client loops merge with each other first.

A quiet 32-core machine, the retail mix with 4 million accounts, one run of 10 s each:

| Load | Before | After |
|---|---|---|
| 200,000/s: p50/p99 in ms; µs per checkout | 24.6/49; 64 | 23.3/47; 66 |
| The same: p99 of a follower's iteration, and of its log write, in ms (before: slices off) | 5.5, 8.1 | 1.2, 2.9 |
| 270,000/s | 33.3/65; 64 | 28.9/59; 59 |
| Standard, 15,000/s: p50/p99; cores | 10.2/18; 1.92 | 8.8/13; 1.75 |

## Forwarded requests wake no leader during its round

The order leader's shared thread was over 80% busy, and a quarter of that was waking replicas' threads, at about 10 µs each in a virtual machine. A request that arrives during a round
now waits for the next answer or the round's end. At 220,000/s the replicas' iterations fell from 26,500 to 14,700/s, and all nodes' context switches from 54,000 to 42,000/s. The latency did not change measurably.
