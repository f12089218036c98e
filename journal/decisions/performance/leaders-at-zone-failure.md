# Where leaders are at the loss and the return of a zone

Real figures are single runs of a shared machine.

## Snapshots use idle time

**Problem.** Fifteen seconds of a sale at 120,000 carts/s exceed the retained log, so both returning nodes need a snapshot of each group. To get that on a slower machine, these runs retain a third of the log.
They have ten nodes with a core each, 50,000 carts/s, and the data in memory. Each order leader was 90% busy, and sent four snapshots at once: 85 MB in 0.8 s, for 0.2 s of CPU time.

| Option | p99 of the seconds from the return on, ms | Longest wait | The leaders move back after |
|---|---|--:|--:|
| Each stream has its own rate | 664, 401, 168, 133, 93 | 1,220 ms | 6.6 s |
| **One rate per node, which follows the idle time, and is at least 20 MiB/s** | 174, 84, 69, 80, 84 | 286 ms | 9.4 s |

The seconds before the return had 90 to 190 ms. With the slower transfer, one leader finished a checkpoint meanwhile, discarded the log that followed the snapshot, and sent all four again.
So a checkpoint during the first round now causes a second round, with only the new files. The cost is that a saturated group has three replicas for seconds longer, or minutes with a store of 10 GB.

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
