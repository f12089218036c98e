# A latest disk joined an unconfirmed consistent copy between two leaders

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It is not a regression, but the case that [an earlier fix](latest-disk-joined-unconfirmed-copy.md) left.

**Symptom.** Both databases started from one copy, which a missing node kept unconfirmed. The nodes restarted, and only one got its latest disk. Once all had theirs, the groups without
a write since the copy waited for that node's latest disk, and no order was readable until `trust-disk --accept-data-loss`. No write was lost.
It is a race with the election: 5 of 6 runs with a reboot, 1 of 3 without, and 0 of 5 when only that node restarted, beside a leader.

**Cause.** Without a leader, `describeReportWait` let the fifth member of a consistent copy take its floor from the other four. A latest disk has the same log and gets the same reports,
so it followed the copy and [inherited the record of the rollback](latest-disks-inherited-rollback.md).

**Fix.** The exception applies only until the copy's log has an entry of a later term than its `RestoredTerm`, which its first leader writes. That only withholds floors.
The other four members need only the fifth's report, so a real copy still recovers. A latest disk that is present [before that first leader](latest-disk-joined-first-election-of-copy.md) still joins.

**Cost.** A rebooted member that has missed the copy's first election [stays out until the confirmation](../recovery/late-member-of-copy-stayed-out.md) even if the group restarts meanwhile.

**Tests.** `TestLatestDiskStaysOutOfCopyBetweenLeaders` holds the pre-votes to decide the race. `TestCopyWithLateMemberServesAfterRestartBeforeConfirmation` covers the real copy.
