# A replaced disk received three snapshots at once

**Found by** an independent tester of the state store (a model) as a lead, and repeated by a developer (a model). An order node's disk was erased under load, and the leader was
killed after a third of the transfer. The node then held 8,412 MiB for a store of 2,899 MiB. With a store of 1,047 MiB, it filled a volume of 2,300 MiB. No data was lost.

**Cause.** Nothing limited a store's incoming snapshots. The receiver pulled one after the failure, while each successive leader pushed its own.
Each passed the check for free space alone.

**Fix.** A store receives one snapshot at a time. One of a higher term ends the current one, and any other is refused, so its sender tries again.
Letting the first always finish was rejected: Raft ignores a deposed leader's snapshot, so a second would follow, and need space for both.

**Tests.** `TestSecondSnapshotIsRefusedUntilFirstEnds` and `TestSnapshotOfHigherTermEndsCurrentOne` fail without the fix.

**Cost.** A leader's snapshot cannot overtake one that the receiver is pulling from a slower member. The files of a replaced transfer stay for up to 5 s if its sender is silent.
