# Where leaders run

**Problem.** At 15,000/s the median latency was 14.5 ms against a target of 12. A checkout crosses zones four times:
gateway to coordinator, coordinator to participants, and the two quorum rounds. With leaders spread evenly, at least one
participant is nearly always in another zone than the coordinator.

| Placement | p50 at 15,000/s, three runs on a quiet host |
|---|---|
| Spread over all nodes and zones | 14.5, 14.3, 15.4 ms |
| The same, with actors run inline ([cpu-cost.md](../../experiments/performance/cpu-cost.md)) | 12.9 to 13.7 ms (two runs) |
| All preferred leaders in one zone (without reads) | 11.5, 11.9, 11.5 ms |

**Chosen:** one zone, for clusters with one replica set per database. Losing either other zone then causes no election.
The cost is that two of the five order nodes do all leader work, which is about 4 µs of each checkout's CPU.
Larger clusters spread their leaders, because capacity is why they are large.

## One node per replica set

The event loop shares a write and a sync among the groups that one node leads, so all groups of a set now have one ranking.
It is derived when `cluster.toml` is read (`config.rankLeaders`), because the order of a group's members gives its Raft IDs, which stored
votes name. In the smallest cluster the second rank is the other node of the leaders' zone, so that one node's failure keeps
both leaders in one zone. Elections skip silent members, so the loss of that zone costs no additional rank.

In the simulator with costs, at 15,000/s and before the event loop, a successor in another zone raised the median from 10.5 to 12.8 ms.
