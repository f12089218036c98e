# A thousand nodes

**Question, written before the first run.** Do 1,000 nodes form a cluster, carry 15,000/s, and survive a zone's loss, its return and 2% dead nodes?
[400 nodes on 40 machines](forty-machines.md#third-run) stalled for 14 s at a zone's return. Is that a matter of density, or does something grow with the square of the nodes?

One machine cannot tell: 120 idle nodes use 4.6 of its cores. The smallest cluster at the documented half a core per node is 250 machines of 2 cores, each with three order nodes and a payment node.

## It did not form

Three of the metadata group's five machines stopped answering anything, and stayed so for minutes. At its first tick no node had heard its replica set, so all 1,000 submitted their reports to all five members.
A link that was silent for 60 ms then dialed again, and probed relays, which dialed too. One ordinary machine made 125 connection attempts a second, so the cluster sent about 30,000 to those three.
Starting the nodes over 25 s did not help, but the three machines had not recovered by then either.

| Change | Count in its test |
|---|---|
| A set's first submission waits for its second tick | One submitter per set instead of five |
| Repairs of a link between sets back off to 2 ms times the node count. A link that carries only reports starts there. | 9 or 6 repairs in 10 s instead of 167 |
| A member sends at most 8 MiB of topology copies a tick. This one was found by reading. | 41 MB at once before |

**With those, the inventory groups did not form.** That was on 100 machines with ten nodes each, which cost two fifths as much. The metadata group was healthy, but three of 16 inventory groups had no leader after 45 s.
Their machines had 6,000 to 14,000 connections, and 16,000 handshakes had timed out. Each of 144 order leaders asks every inventory group at once. After two slow timeouts its four followers dialed too, as relays, and each repeated its handshake after 2 and 6 s.

| Change, for links between sets | At 10; 100; 1,000 nodes |
|---|---|
| The least timeout before a ping, of which a relay takes three | 30; 200; 200 ms |
| The wait for a handshake, or for a process whose kernel answers | 2; 2; 10 s |
| The silence before the node's own set may relay | 0; 0; 8 s |

The same cluster then formed in 30 s. The three were not measured apart. Their price is a later relay around a partial cut; a dead leader is still found by queries, which none of them delays.
400 nodes on those machines carried 6,000/s through a zone's cut, its return and 2% killed nodes with a p50 of 25 ms, a p99 of 110 and a longest wait of 1.2 s, at the return. The audit was clean.

## Second run

**Question, written before it.** The cluster now forms on 100 machines, where it has no cores left for a load. Does it carry the load through the faults on 250?

Commit 4c7c846e, 134 order, 16 inventory and 50 payment groups, 15,000/s for 110 s. `bootstrap` ended 30 s after the start. No request failed, and the audit found exactly the 1,687,500 acknowledged orders.
p50 was 44 ms, p99 373 ms, and p99 in calm seconds 90 to 230 ms. Machines used 0.8 to 1.4 of their 2 cores, over half of it in the tunnel. A tenth of the followers' machines lost 0.3 cores or more to steal time, and one generator 0.9 of its 4.

| Worst seconds | Event | p99, ms | Longest, ms |
|---|---|---|---|
| 24 | Zone a is cut off | 942 | 1,124 |
| 39, 40 | It returns | 1,343; 1,081 | 2,240 |
| 59, 60 | Zone b loses power | 1,262; 852 | 1,780 |
| 86, 87 | Inventory groups return to it, 13 s after its reboot | 1,442; 1,098 | 1,802 |
| 112 to 114 | An inventory group moves to a member of better rank, whose machine stalls | 2,785; 2,064; 1,081 | 2,957 |

At second 97, each node was killed with a probability of 2%, which hit 14. That second's p99 was 319 ms.

## What stands in the way

- **Moves for rank.** 428 transfers, and half of the worst seconds. A new inventory leader has 134 streams to open. Large clusters gain little from ranks, but no rule for keeping their leaders was tried.
- **Imports connect everything.** Each batch of accounts goes to a random node, which divides it among 50 groups. The first import of a million accounts ended with a 503 after 42 s, and its repetition took 32 s.
- **Nearly every checkout pays for its own messages,** at 112 a second per order group. The nodes and tunnels used about 15 ms of CPU time per checkout, idle costs included.
- **A resize** sends the topology, of about 250 KB, to every node at once. It has not run at this size.
