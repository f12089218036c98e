# Where a checkout's time goes

**Problem.** The median at a peak was about five times the limit, and nothing said which phase had the rest, or what delayed the slowest 1%. The metrics have only totals.

| Means | Result |
|---|---|
| A histogram per phase | Gives each phase's own p99, not the phases of the slowest checkouts. Not built. |
| Timestamps in messages | Changes the peer protocol, and costs every checkout. Not built. |
| **Each process records on request, and [a report](../../../docs/operating/monitoring.md#tracing) joins the events** | A hash of the key selects the same checkouts everywhere. While it is off, a step costs one load of a flag. |

The load simulator records the same events. Its first run showed a bug in the report: batch numbers restart with each term, which gave negative phases after a change of leader.

## The limit

A checkout needs two quorum round trips in series, the prepare and the decision, and each quorum includes another zone: 2 x (2 ms + a sync of 0.4 ms) = 4.8 ms.
A client that does not route adds the round trip to the leaders' zone for six nodes of ten, so its median is 6.8 ms.

## The table

Ten nodes and the generator on a quiet 32-core machine, one trace each. Cells are the means, in ms, of the typical checkouts (p45 to p55) and of the slowest 1%.
The two middle columns are 25 s of audited runs on fa3546f9. The outer two are short, unaudited, and of earlier builds with a disk queue that was removed since; the first had 4% steal time.
[A hundred machines](hundred-machines.md#where-the-time-goes) have a table of their own.

| Phase | Standard, 500,000/s | Standard, 350,000/s | Retail, 200,000/s | Standard, 15,000/s | Limit |
|---|--:|--:|--:|--:|--:|
| Client's queue and socket | 1.8; 3.6 | 1.8; 2.5 | 2.1; 2.8 | 1.7; 4.0 | 0 |
| Gateway, admission and key lookup | 1.2; 5.4 | 0.7; 1.4 | 1.0; 2.3 | 0.2; 0.4 | 0 |
| Earlier attempts, queues for stock, and checks | 0.1; 0.2 | 0.1; 0.1 | 0.0; 2.6 | 0.0; 0.0 | 0 |
| Three waits for a round | 2.8; 9.3 | 2.9; 4.4 | 3.5; 6.0 | 0.5; 1.8 | 0 |
| To the members and back, twice | 6.7; 9.0 | 5.3; 6.5 | 5.5; 6.6 | 5.3; 5.8 | 4.0 |
| Waits for the previous sync | 1.0; 1.8 | 0.4; 7.2 | 0.6; 1.8 | 0.1; 0.1 | 0 |
| Two syncs | 2.9; 4.1 | 1.4; 7.5 | 1.4; 2.6 | 0.8; 1.0 | 0.8 |
| Between coordinator, participant and Raft; applies; a decline's witness | 4.6; 12.9 | 2.4; 5.3 | 2.7; 11.6 | 0.9; 1.8 | 0 |
| Response | 2.5; 7.1 | 1.4; 3.7 | 3.0; 4.4 | 0.5; 1.0 | 0 or 2.0 |
| **Total** | **23.6; 53** | **16.4; 39** | **19.8; 41** | **9.9; 15.8** | **4.8 or 6.8** |
| The payment vote was the last, % | 57 | 75 | 30 | 82 | |
| An order entry is synced on one, three and all five replicas, p50 | | 1.2, 3.3, 4.2 | 1.1, 3.5, 5.3 | 0.6, 3.1, 12.7 | 0.4, 2.4, 2.4 |
| The same, p99 | | 6.2, 8.9, 12.3 | 4.5, 7.0, 20.2 | 1.8, 4.6, 24.3 | |
| A prepare's sync by node: half of them, 90%, the last | 1.5, 3.4, 3.5 | 0.8, 1.9, 2.4 | 0.8, 2.1, 2.3 | 0.4, 0.6, 0.6 | 0.4 |
| Order leader: cores in user and system mode, and in the run queue | 7.0, 1.2, 1.5 | 5.3, 1.2, 0.8 | 4.0, 1.2, 0.6 | 0.5, 0.2, 0.1 | |
| Its thread with Raft computes, sends, waits, % | 33, 34, 34 | 36, 28, 36 | 43, 42, 15 | 45, 12, 43 | |
| Its other threads compute, send, wait for answers, wait for input, % | 46, 1, 25, 28 | 41, 1, 39, 18 | 45, 1, 54, 0 | None | |
| An order follower's thread, the same | 54, 8, 30, 8 | 47, 9, 25, 19 | 56, 14, 31, 0 | 7, 3, 2, 87 | |
| A log sync is in progress on the order leader; on a follower, % | 92; 80 | 87; 77 | 80; 76 | 24; 10 | |
| Idle cores, % | 30 | 45 | 40 | 92 | |
| Why the slowest were last | The leaders' garbage collections | The disk, on any node | 53% lost most after the commit, where a decline waits for its witness | Half waited in the socket for a late round | |

The fifth replica is late on purpose below the peak, because its [appends are deferred](../../decisions/replication/deferred-appends.md). A leader completes a quorum only when its own sync is slow, so it is last by node.

## The remaining distance

Three runs of each workload alternated with the third release, 47213b0. The [manual](../../../docs/reference/performance.md#workloads) has ours. The present generator drove both, and the release's runs were not audited.
Its rates are the ones that it had held before, and no search for either build's highest rate was made. Its runs with a duration were shorter than ours.

| Workload | Goal | Result | 47213b0: rate; p99 in ms | Cost against the limit | What stands in the way |
|---|---|---|---|---|---|
| Standard | 600,000/s | **Missed:** 350,000/s | 300,000/s; 41, 40, 44 | 40 µs against about 9; 414 MB/s against a disk that sustains 400 to 550 in new blocks | The one disk. Then five replicas that each apply and merge everything. |
| Retail | 200,000/s, and twice the release | The rate is met; 1.5 times | 135,000/s; 38, 39, 38 | 74 µs, as in the release; 333 MB/s | The disk, and the leader's thread with Raft, which is 85% busy |
| Sell-out | 100,000/s, and twice the release | Met; 2.25 times | 80,000/s, 15 s; 49, 45, 48 | A p50 of 24 ms against 9 for three quorums and a forwarding hop | A decline's third round |
| A core per node | 120,000/s | 2 of 3 | 50,000/s, 15 s; 71, 36, 48 | 48 µs against about 9 | The miss was a fresh machine's first run, with 5.1% steal time, and 13 slow seconds. Its cause was not examined. |
| A paused zone | At 90,000/s no wait of 1 s, and then a p99 of 100 ms | 2 of 3; the miss had 106 ms | 40,000/s; met in 1 of 3, with waits up to 1,487 ms | Waits of 417 to 471 ms against a leader timeout of 175 | The p99 of a run was 70 to 97 ms, against 49 to 56 on a5169e8a. Alternating runs point to the host: 176, 83 and 110 ms on 7cddca29 (met in 2 of 3), and 80, 72 and 150 ms on c5970628 (3 of 3, longest waits 399 to 496 ms), without steal time. |
| Two cores | 60,000/s | **Missed:** 50,000/s in 1 of 3 | 30,000/s, 8 s; 29, 34, 28 | 35 µs, where the goal needs 28 | CPU time. At 55,000/s on a shared machine, each node waited 0.8 to 1.5 s per second in the run queue. |
| 15,000/s | A p50 of 10 ms on 1.5 cores | **Missed:** 10.2 to 10.8 ms on 2.1 to 2.2 | 8 s; p50 16.1 to 16.9 on 1.5 to 1.7 cores | 4.8 ms on 0.85 cores | Each round's wake-ups and syncs. Without overlap it takes 29% less CPU time and 1.8 ms more. |
| 6 ms between zones | A p50 of 25 ms | 2 of 3; the miss had 25.1 | 8 s; p50 32.0 to 32.5 | 18.8 ms for two quorums and a forwarding hop | Waits for rounds, by the other traces; this one was not traced |

## The first table, with a slow disk

Ten nodes and the generator on a **shared** 32-core machine, at real-time priority, while other jobs used its disk. c4bb1b44, one trace of 10 s each, at most 0.5% steal time, no audit.
Cells are the means, in ms, of the typical checkouts (p45 to p55) and of the slowest 1%.

| Phase | Standard, 480,000/s | Retail, 200,000/s | Standard, 15,000/s | Limit |
|---|--:|--:|--:|--:|
| Client's queue, retries and socket | 12.0; 516 | 5.7; 7.3 | 2.6; 9.5 | 0 |
| Gateway, admission and key lookup | 39.3; 124 | 2.0; 2.5 | 0.4; 0.7 | 0 |
| Earlier attempts, queues for stock, and checks | 0.5; 0.9 | 0.1; 110 | 0.0; 0.0 | 0 |
| Three waits for a round | 5.8; 8.2 | 3.8; 3.9 | 0.8; 6.9 | 0 |
| To the members and back, twice | 6.4; 7.5 | 6.6; 7.7 | 5.5; 5.5 | 4.0 |
| Waits for the previous sync | 35.0; 34.5 | 9.8; 13.7 | 0.2; 0.3 | 0 |
| Two syncs | 46.2; 56.5 | 14.2; 23.1 | 2.9; 7.5 | 0.8 |
| Between coordinator, participant and Raft; applies; a decline's witness | 19.8; 21.3 | 7.5; 36.6 | 1.4; 2.2 | 0 |
| Response | 14.4; 15.9 | 4.5; 4.5 | 0.9; 1.7 | 0 or 2.0 |
| **Total** | **180; 786** | **54; 209** | **14.7; 34** | **4.8 or 6.8** |
| The first, third and fifth acknowledgement of an order entry, p50 | 21, 29, 38 | 8.7, 13, 19 | 1.4, 3.9, 5.8 | |
| Share of the time in a log sync | 98% | 92 to 99% | 33 to 47% | |

- **At a peak the nodes wait for the disk.** A log has one write in progress, so each ms of a sync costs a checkout 3.3 ms. With the data in memory, the same machine ran 400,000/s at a p50 of 14 ms and a p99 of 23.
- **Admission multiplies that.** At 350,000/s with syncs of 10 ms, every one of the slowest 1% lost most in admission, 89 of 231 ms, while a quarter of the cores were idle.
- **Retail's slowest checkouts are contended:** 97% lost most in further attempts, or between the last batch of votes and the decision, where a cart waits in a SKU's queue.
- **With a fast disk, the order leader's garbage collection is the tail.** It is 4% of a core on average, and 35 to 165% around most of the slowest checkouts. A cycle took 45 ms of CPU time and lasted 12 ms.

Forty simulated machines of 2 cores at 250,000/s have a p50 of 33 ms and a p99 of 53, as [the real ones](forty-machines.md) nearly had. The ten hops through their tunnels take 20 ms.
Three stages batch in series, and add 10 ms: the client's writes, the forwarding follower's reads, and the leader's round.

## Attempts to wait less

Each run switched the setting in all nodes every second, with the data in memory. Cells are medians over the intervals of one run: p50 in ms; p99 in ms; the nodes' cores.

| Setting | Standard, 400,000/s | Retail, 220,000/s, 3 million accounts | Standard, 130,000/s, 16 slow cores |
|---|---|---|---|
| **Unchanged** | 14.7; 20; 19.0 | 20.9; 32; 19.9 | 17.0; 24; 11.9 |
| Responses are written before clients are read | 14.4; 20; 18.0 | 21.5; 33; 19.7† | 16.6; 23; 11.8 |
| Client loops poll every 0.5 ms, not 1; rows with † have this too | 14.0; 19; 18.2 | 21.0; 32; 20.1 | 16.2; 22; 12.0 |
| Every 0.2 ms | 13.8; 19; 18.7 | | |
| A participant's round lasts at most 1 ms | 13.3; 19; 19.1† | | 16.0; 22; 12.3 |
| Rounds on further threads last at most 3 ms, not 4 | 13.8; 19; 18.4† | 20.4; 32; 20.4† | |
| At most 2 ms | 12.4; 17; 18.5† | 19.7; 30; 20.6† | 16.1; 22; 12.4 |
| Local requests wake no coordinator during its round | 14.9; 21; 18.3† | | |
| The shared thread iterates at most every 0.4 ms | | 23.6; 36; 19.3† | 18.4; 25; 11.4 |

**None is kept.** A ms of the median costs about 3% more CPU time, and the median is not what ends a held rate. The shorter poll looked free, and was the wrong guess:
in `TestShortStallAtPeakShedsNothing` saturated nodes then drained a backlog at 109,000/s instead of 123,000/s.

| Other attempt | Result |
|---|---|
| Forty simulated machines, one seed: rounds of at most 6 ms; of 4 ms; gateway rounds of at most 1.5 ms | p50/p99 from 32.4/55 to 30.5/53; 30.1/51; 30.8/51, for 6, 10 and 6% more CPU time. Leaders' threads are already 60% busy. |
| 15,000/s: clients are read whenever the thread is awake anyway | 9.3 against 9.2 ms, and 23.8 against 24.1 with 6 ms between zones. One noisy run had shown a gain of 1 ms. |
| The same without overlapping rounds | 29% less CPU time, but 11.0 ms |
| S2's better mode for entries | 7% fewer bytes of entries, or 2% of all written bytes, for twice the time in the coordinator |
| Compression of entries under 4 KiB | 3 to 23% of the entries' bytes at 110,000 to 220,000/s. At a peak they are larger anyway. |
| Two log writes in progress | It would remove the waits for the previous sync. But a power failure could then leave a torn frame before a whole one, which recovery must take for corruption. That needs another log format. Not built. |
