# Two outages of the metadata group (N161)

**Found by** independent testers of recovery (models).

## It did not recover from the loss of all five stores (U26)

- **Cause:** each member discarded its detached log and counted as damaged, so no quorum formed, although every node has a copy of the topology.
- **Fix:** at the same check, every 30 s, a damaged replica without a leader gives up its own loss, as `recover-quorum` would. It does so only if the node's first group is verified, so this is the member's latest disk and no mount point.
  The metadata group needs no intact disk. Its recovery still awaits all five reports, so a member that was only cut off supplies its later history. The new leader adopts the nodes' copies, as after a return to old disks.
- **The same kind:** three or four lost stores also stopped the group for good, if the holders were down until the others had discarded their logs.
- **Test:** `TestMetadataGroupRecoversFromLostStores`. The case `no store` of `TestStuckMetadataGroupDoesNotKeepLogSegments` had relied on the bug to keep the group stuck, and now cuts its messages.
- **Cost:** none. The stored flag and the report are those of `recover-quorum`.

## Changes of its leader postponed a replacement (U63)

- **Cause:** a replacement needs `dead_node_timeout` without a zone down, and only the current leader's memory had that time.
- **Fix:** the leader sends that count to the other members at each tick. A new leader asks them for it, because it may just have restarted, and continues it if the last observation is at most 10 s old.
  In its first six ticks, missing reports are no evidence of an outage. In its first four it replaces nothing, which the count had implied before.
- **Rejected:** dropping the condition would replace the slower machines of a zone that has just returned. A time in the topology would start an epoch on every node at each outage, and compare the clocks of two leaders.
- **Tests:** `TestLeaderChangesDoNotPostponeReplacement`, `TestNewLeaderKnowsThatZoneHasJustReturned`, `TestNewLeaderAwaitsReportsBeforeReplacement`.
- **Cost:** four small messages per second, from cluster version 2 on. A replacement still needs one term of 5 s.
