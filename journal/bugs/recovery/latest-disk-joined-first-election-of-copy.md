# A latest disk joins the first election of a consistent copy

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** a developer (a model), in the simulator, as the case that [another fix](latest-disk-joined-leaderless-copy.md) leaves.

**Symptom.** Both databases start from one copy, which a missing node keeps unconfirmed. One member has its latest disk before its group's first election.
When the others return with theirs, they wait for that member's latest disk, and nothing is served until `trust-disk`. No write is lost.

**Cause.** Four old disks and one without evidence are also what a consistent copy looks like if one member has rebooted or was down. That member joins, and [inherits the record of the rollback](latest-disks-inherited-rollback.md).

**Open.** Two fixes were rejected without a trial:

- Keeping that member out blocks a real copy in which it has the longest log.
- Letting four disks without the record overrule it discards evidence: the copy may have been confirmed, and have served, after that member stopped.

**Test.** `TestLatestDiskJoinsFirstElectionOfCopyAsExpected` (an expected failure).
