# The late member of a consistent copy stayed out

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [another fix](latest-disks-inherited-rollback.md).

**Symptom.** Both databases returned to one copy. One member had rebooted, started late, and waited for the copy's confirmation. When two others failed, the group stopped with three members running.

**Cause.** The exception for the fifth member of a consistent copy applies only before its first leader.

**Failed attempt.** Applying it to a leader's fence too [let a latest disk join the copy](latest-disk-joined-unconfirmed-copy.md), which was worse, and was undone.
In a group without a write since the copy, both disks have the same log and get the same reports.

**Open.** This outage needs two more failures before the confirmation, loses nothing, and ends when the failed members return. It is a known issue.

**Test.** `TestLateMemberOfCopyStaysOutAsExpected` (an expected failure).
