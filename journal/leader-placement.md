# Where leaders run

**Problem.** At 15,000/s the median latency was 14.5 ms against a target of 12. A checkout crosses zones four times:
gateway to coordinator, coordinator to participants, and the two quorum rounds. With leaders spread evenly, at least one
participant is nearly always in another zone than the coordinator.

| Placement | p50 at 15,000/s, three runs on a quiet host |
|---|---|
| Spread over all nodes and zones | 14.5, 14.3, 15.4 ms |
| The same, with actors run inline ([cpu-cost.md](cpu-cost.md)) | 12.9 to 13.7 ms (two runs) |
| All preferred leaders in one zone (without reads) | 11.5, 11.9, 11.5 ms |

**Chosen:** one zone, for clusters with one replica set per database. Losing either other zone then causes no election.
The cost is that two of the five order nodes do all leader work, which is about 4 µs of each checkout's CPU.
Larger clusters spread their leaders, because capacity is why they are large.
