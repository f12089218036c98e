# Rounds that overlap

**Problem.** At 15,000/s with 2 ms between zones, p50 was 16 ms, against 7.6 ms for one checkout on an idle cluster. With 6 ms and random nodes it was 36 ms.
[Rounds](rounds.md) lasted at least 6 ms, and each waited for the answers to the previous one.

## The critical path

One round, traced in both leaders on a crowded machine, with rounds that end with their answers. It carries 80 checkouts.

| Step | ms |
|---|--:|
| The order leader reads its clients, looks up the keys and encodes the prepares | 0.5-0.7 |
| It proposes the previous round's decisions and inventory's batch, and writes three sockets | 0.3 |
| The payment leader proposes the batch | 0.3 |
| Round trip to another zone | 2.0 |
| The follower wakes, syncs and acknowledges | 0.8-1.1 |
| The leaders apply, vote and respond | 0.7-1.1 |
| **A round, Q** | **5.1** (4.4 on the quiet machine) |

A checkout takes about 1 ms in the generator, half an interval T in its socket, Q for the votes, the wait for the next round, and Q for the decision.
With T = 6.5 ms that wait is 2 ms. With T = Q it is 0, but the first wait is Q/2, and 40% of Q is work for a whole round's checkouts. With T = Q/2 both shrink.
A node already made one write and one sync per round for all its groups.

## Options

A quiet 32-vCPU machine, 200,000 accounts, 20,000 SKUs, three runs of 3 or 4 s each, no steal time. Rows with † are from a second series, 30 minutes later.

| Rounds | p50 at 2 ms | Cores | p50 at 6 ms, random nodes |
|---|---|---|---|
| Before | 16.4, 16.3, 16.0; 15.6, 16.4, 15.7† | 1.41, 1.35, 1.30; 1.22, 1.43, 1.23† | 36.4, 37.9 on the crowded machine |
| End with their answers | 12.4, 12.4, 12.0 | 1.50, 1.52, 1.43 | |
| The same with [deferred appends](../replication/deferred-appends.md), as in all later rows. Two overlap at 6 ms. | 12.7, 12.3, 12.4 | 1.36, 1.31, 1.31 | 26.6, 26.6, 26.1 |
| The same with one order and one payment group, not four | 11.3, 11.1, 10.5 | 1.19, 1.15, 1.08 | |
| Overlapping, at least 2 ms apart† | 10.6, 11.0, 10.4 | 1.53, 1.73, 1.45 | |
| **Overlapping, each started by an answer**† | 9.5, 9.5, 9.0 | 1.79, 1.86, 1.73 | 25.6, 26.1, 24.8; gateways forward every 4 ms |
| **The same; gateways forward every 2 ms**† | | | 23.8, 24.6, 23.6 |

**Chosen:** `message.Pipeline` allows one unanswered round per 2 ms of the lowest recent latency. The mean's excess over that latency is work and queueing, and removes rounds again.
A gateway's interval is a tenth of its flows' highest recent latency, from 2 to 6 ms. Starved nodes need the upper end. In five or more seeds each, `TestStarvedNodesKeepCommittingForUnroutedClients`
committed 4,000 to 7,300/s before, 4,900 to 7,300 with a fixed 4 ms, 2,400 to 8,600 with the latency of the last call's flow, and 5,600 to 9,100 now.

| Cost elsewhere†, p50/p99 in ms | Before | After |
|---|---|---|
| Two cores, 45,000/s, 5 s | 21.2/36, 21.5/95, 17.9/27 | 19.5/40, 27.4/83, 12.0/26 |
| 300,000/s, 4 s; steal time 0.1 to 1.2% | 26.4/69, 22.0/40, 19.7/37; 14.0, 10.8, 10.7 cores | 24.6/52, 24.1/45, 23.6/46; 10.9, 10.9, 11.0 cores |

## The remaining distance

10 ms is met, and 1.5 cores are not. An idle cluster takes 0.37 cores. The rest of the profile is flat: waiting in epoll 15%, applying 15%, socket writes 13%, Raft 12%, log submission 7%.
Four groups of each kind cost 0.17 cores more than one at T = Q, and probably twice that now. So the next step is to log a thread's groups as one entry, or to have fewer groups.
Not built: no wake-up for the leader's own sync or for reads that wait for a batch anyway; reading clients while a quorum is awaited.

## Smaller changes

These were not timed alone.

| Change | Count that led to it |
|---|---|
| No empty append while entries flow | One per tick, group and follower, each with a reply |
| A new log segment grows by 2 MiB, not 256 KiB | Blocking writes had caused about 900 of 7,300 context switches per second |

## Wrong guesses

- That rounds which end with their answers would reach 10 ms, as they once had. They now last 4.4 ms.
- That a fixed interval of 2 ms is as good as an answer. The interval starts after the clients are read, so votes waited for most of another one.
- That followers could apply every fourth tick, which saves them a quarter of that work. With one core and a zone lost, their long steps delay every commit:
  in `TestZoneFailureAtPeakLeavesNoBacklog`, p50 rose from 50 to 65 ms, and the longest wait from 1.2 to 3.2 s.

## Rounds on a thread of their own

In the retail mix a third of the checkouts are declines, which take three rounds, and so set p99: 47 ms against 29 ms for commits. At such rates no rounds overlapped, and a prepare waited 2.4 ms for one.
A quiet 32-core machine, 4 million accounts, one run of 10 s each; p50/p99 in ms, and µs per checkout:

| Longest round | 200,000/s | 270,000/s |
|---|---|---|
| 12 ms | 23.3/47; 66 | 28.9/59; 59 |
| 5 ms, on a grid that all threads share | 22.3/43; 66 | |
| **4 ms** | | 24.6/53; 59 |
| 4 ms, on the grid | | 25.3/54; 59 |
| 3 ms; on the grid | 23.0/49; 71 (steal 0.9%) and 21.2/42; 66 | |

The grid was meant to let groups share socket writes, and saved none. On a crowded machine 4 ms cost 10% more CPU, and 2 ms saturated the leader's shared thread, which made p99 worse.
Only threads other than the shared one use 4 ms, because a node with one thread saves much by longer rounds.

## A gateway tells distance from load

With 6 ms between zones, a tenth of the latency made a gateway's round 2.5 ms, although nothing was loaded. Real processes, 15,000/s to random nodes, one run each on two quiet hosts:
p50 was 25.1 and 26.1 ms, and 23.8 and 25.3 ms with fixed rounds of 1 and 1.25 ms, at equal CPU time. Simulated, HTTP/1.1 to random nodes, p50/p99 in ms:

| Rule | 15,000/s, a machine per node | 10,000/s on two cores | 11,000/s on two cores |
|---|---|---|---|
| A tenth of the latency, at least 2 ms | 15.1/21 | 27.4/40 | 32.7/57 |
| A seventh of what exceeds 16 ms, at least 1.5 ms | 13.8/19 | 29.2/43 | 67.7/102 |
| **A tenth of the latency, or of 12 deviations if that is less; at least 1.25 ms** | 13.6/19 | 27.1/40 | 30.9/47 |

Forty simulated small machines use 3% more CPU at 50,000/s, for the same latency.

## 10 ms on 1.5 cores is still missed

The standard workload at 15,000/s on two quiet 32-core hosts, after [followers began to apply in the background](thread-placement.md#followers-apply-in-the-background). One run of 6 or 8 s each:

| Variant | Host | p50, ms | Cores | Syncs/s |
|---|---|--:|--:|--:|
| **Two overlapping rounds** | First; second | 8.8; 9.2 | 1.75; 1.79 | 3,600; 3,500 |
| One group of each kind | First | 8.1 | 1.70 | 3,800 |
| No overlap | Second | 11.0 | 1.37 | 2,400 |
| No overlap, and clients are also read 1.5 ms into a round | Second | 10.5 | 1.38 | 2,500 |
| Overlap, and clients are also read 1 ms into a round | Second | 9.2 | 1.92 | 3,500 |
| Followers apply every fourth tick, fewer readings of the CPU clock, and fewer sleeps of checkpoints | Second | 9.7 | 1.83 | 3,400 |
| The first row again, 90 s later | Second | 11.0 | 2.16 | 3,200 |

**The wrong guess was that the groups' entries are the cost.** One group of each kind has a third of the messages and saves 3%, so logging a thread's groups as one entry was not built.
The cost is per round: about 2 ms of CPU time for six syncs, a dozen socket writes and thirty context switches. A wake-up takes about 20 µs at each end in these virtual machines, and no function of the program has 3%.

Without overlap, rounds last about 4 ms, which often ends the deferral of appends. With that limit raised, syncs fell to 1,800/s, and p50 stayed 1.6 to 1.9 ms above that of overlapping rounds (a crowded machine, logs in memory).
Alternating between the two modes might pass both limits on a fast host. It was not built, since it serves only this one pair of numbers, and the last row shows a larger drift of the host than the gap.
The roofline is about 0.85 cores without any rounds: 0.35 for an idle cluster, and 35 µs per checkout.
