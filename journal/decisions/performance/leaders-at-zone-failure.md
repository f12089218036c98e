# Where leaders are at the loss and the return of a zone

Real figures are of [the sale](../../experiments/performance/sale-in-zone-failure.md) on a shared machine, and single runs unless a cell has two. Builds differ between the sections.

## The groups stay 4/1/4

**Problem.** Three survivors lead two, two and no order groups, and are about 85, 85 and 60% busy. A perfect balance would save a tenth.

Real pairs ran at the same time without one zone, and then with their cores swapped. The simulator has order nodes four times slower, and 30% declines.

| Order/inventory/payment groups | Survivors' CPU, % | Median second's p99, ms | Simulated: thousands/s at a p99 of 100 ms, without a zone; with all |
|---|---|---|---|
| **4/1/4**, 46,000/s | 86, 83, 64 | 156, 180 | 31; 53 |
| 5/1/5, beside it | 82, 81, 82 | 205, 174 | 31; 39 to 44 |
| 3/1/3, 42,000/s, by itself | 92, 74, 60 | 170 | 37; 44 |
| 6/1/3 | | | 25; 44 |
| 4/2/4 | | | 26; 47 |
| **4/1/4**, 47,000/s | | 101, 240 | |
| Beside it, the inventory leader keeps an order group, which saves a transfer | | 92, 287 | |

Five groups do balance the nodes, but their rounds cost what that gains. Three do not, because placement keeps the inventory leader alone, and they lower the peak of five nodes.

## The failover

At 34,000/s the longest wait was 0.9 and 1.1 s. The logs and a trace cleared all suspects in replication: each group had one election, on its planned member, 0.18 to 0.23 s after the pause, and commits resumed within 50 ms of the last.
So no attempt waited long for clock readings. But no `out_of_stock` was answered for another 0.3 s, and the slowest 1% spent 645 of 863 ms in earlier attempts. Expiries kept the sold-out SKUs undecided.
Since they are reserved in one batch, the longest wait at 50,000/s was 489 and 944 ms.

**Failed: followers apply later.** On a saturated thread, following replicas got one slice per iteration for up to 1 s, instead of half of the time. That should have lent a fifth of the core to a backlog.
After four stalls of 220 ms at 46,000/s, the longest waits were 456 to 604 ms against 450 to 826 in one pair, and 491 to 1,444 against 446 to 834 with the cores swapped.

**What stands in the way.** The outage of 0.2 s leaves a backlog that survivors at 90% need 2 s to drain. At 54,000/s, with 2.8% steal time, its waits passed the clients' timeout of 500 ms, and the retries lasted 4 s.
A shorter detection would replace leaders for pauses of 150 ms.

## Cold successors

One order group at 45,000/s of the standard workload, on a real disk, lost its leader after 38 s. For 3 s the successor used 1.2 to 1.5 cores, where its predecessor had used 1.05 to 1.1. The longest wait was 466 ms.

| Cause | Measurement |
|---|---|
| Followers write their files past the page cache, so the filters' false positives and the reads go to the disk | 1,300 more pages/s than a follower; 10% of the profile |
| A leader's heap needs more room than a follower's | 33,000 page faults in 3 s |

Cold files are now read ahead, and the heap grows in huge pages; this run was not repeated with them. A quarter more work explains a backlog above 80% utilization. The 7 s without a commit (U29) did not recur, and stay unexplained.

## Transfers on unequal machines

Forty real machines had four transfers in 12 s of steady traffic. Forty simulated ones with up to 60% steal time, at 30,000/s unrouted, had five and four in two seeds. All were in the first 2 s, one for each set that spread its two groups.
None followed in 18 s. The simulated steal time is constant, and caused no report of a slow node.

The logs of a later sale on forty real machines, at 100,000/s with a zone cut, had more, because real steal time varies. Most reports of a slow node there changed no leader.

| Finding | Change |
|---|---|
| The metadata group moved whenever a member's steal time crossed the bound of slowness, once three times in 0.3 s: 10 of all 25 transfers | It causes no load, so it now ignores speed. |
| Just after the return, a very slow leader gave its group to a member that already led the other one, for 3 s. Probably the plan had chosen a returned member that had not yet reported its lag, and such a leader takes any better member at once. | [Such a successor must stay the best for 0.5 s.](../../bugs/replication/slow-leader-chose-busy-successor.md) |
| One set's backlog began in the cut, when one of its three survivors lost 0.8 of its 2 cores to steal time | None. Every commit needs that member, whoever leads. |

## Snapshots use idle time

**Problem.** Fifteen seconds of a sale at 120,000 carts/s exceed the retained log, so both returning nodes need a snapshot of each group. To get that on a slower machine, these runs retain a third of the log.
They have ten nodes with a core each, 50,000 carts/s, and the data in memory. Each order leader was 90% busy, and sent four snapshots at once: 85 MB in 0.8 s, for 0.2 s of CPU time.

| Option | p99 of the seconds from the return on, ms | Longest wait | The leaders move back after |
|---|---|--:|--:|
| Each stream has its own rate | 664, 401, 168, 133, 93 | 1,220 ms | 6.6 s |
| **One rate per node, which follows the idle time, and is at least 20 MiB/s** | 174, 84, 69, 80, 84 | 286 ms | 9.4 s |

The seconds before the return had 90 to 190 ms. With the slower transfer, one leader finished a checkpoint meanwhile, discarded the log that followed the snapshot, and sent all four again.
So a checkpoint during the first round now causes a second round, with only the new files. The cost is that a saturated group has three replicas for seconds longer, or by calculation minutes with a store of 10 GB.

At 54,000/s the leaders were 92 to 95% busy before the return, with a p99 of 200 ms. It stayed at 230 to 320 ms for 5 s, and the cluster then overloaded until the load ended, although the leaders moved back after 8 s.
One group's snapshots were still repeated there: a checkpoint after the transfer discards the log too.

| Not built | Why |
|---|---|
| Retain the log for an absent follower | About 100 MB more per leader for this one outage. The leader would send as many bytes, and the follower apply them. |
| The idlest survivor sends | It is in every quorum too, and its checkpoint can precede the leader's log. |
| Yield the core, as checkpoints do | It stops at a lag of 200 ms behind a rate, and a snapshot has none. |

## Inventory groups of large clusters do not return for rank

**Problem.** With [1,000 nodes](../../experiments/performance/thousand-nodes.md#second-run), two of the five worst moments were an inventory group's move to a better rank. All checkouts of that group wait while the successor connects to 134 coordinators.

The load simulator now has a cost for handshakes. With 135 nodes, and 14 ms per handshake to stand for 1,000:

| Option | Longest wait at the return |
|---|---|
| Every group returns | 638 ms. The successor was silent during its handshakes, so an election followed. |
| **From 24 order groups on, a better rank alone moves no inventory group** | 138 ms |
| No group returns | Not built. After a restart of each zone in turn, the last zone would lead nothing, and the other hosts half as much again. |
| The successor connects before the transfer | Not built. It needs a new message, and the same handshakes on a member of the quorum. |

A set of inventory groups serves all zones, so its rank saves no round trip. Not measured on real processes.

**What stands in the way.** With unrouted clients, every node connects to each returning order leader: 479 ms. The reconnections after a long cut are not modelled.
