# A latest disk joins an unconfirmed consistent copy that has no leader

**Found by** an independent tester of the recovery fixes (a model), on real processes. It is not a regression, but the case that [an earlier fix](latest-disk-joined-unconfirmed-copy.md) left.

**Symptom.** Both databases started from one copy, which a missing node kept unconfirmed. The nodes restarted, and only one got its latest disk. Once all had theirs, the groups without
a write since the copy waited for that node's latest disk, and no order was readable until `trust-disk --accept-data-loss`. No write was lost.
It is a race with the election: 5 of 6 runs with a reboot, 1 of 3 without, and 0 of 5 when only that node restarted, beside a leader.

**Cause.** Without a leader, `describeReportWait` lets the fifth member of a consistent copy take its floor from the other four. A latest disk has the same log and gets the same reports,
so it follows the copy and [inherits the record of the rollback](latest-disks-inherited-rollback.md).

**Open.** No fix was tried, for lack of time to test one. Two are left to try:

- Remove the exception (`!g.isRestoredCopy(s)` in the case of `restoredMembers`). That presumably blocks a real copy with one rebooted member if the group restarts before its confirmation.
- Let that member follow the copy provisionally, and drop the inherited record if the other four return with disks that never had it. It must not let a lagging latest disk serve without the lost writes.

**Test.** `TestLatestDiskJoinsLeaderlessCopyAsExpected` (an expected failure) holds the pre-votes to decide the race. It does not show the bug if only that node restarts.
