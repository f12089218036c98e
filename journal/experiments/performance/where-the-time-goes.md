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

## The first table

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
