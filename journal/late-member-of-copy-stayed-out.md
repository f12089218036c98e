# The late member of a consistent copy stayed out

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [another fix](latest-disks-inherited-rollback.md).

**Symptom.** Both databases returned to one copy. One member had rebooted, started late, and waited for the copy's confirmation. When two others failed, the group stopped with three members running.

**Cause.** The exception for the fifth member of a consistent copy applied only without a leader.

**Fix.** It applies to a leader's fence too, on the same evidence: the four other members, and four of a group of the other database, are on an unconfirmed copy.

**Limit.** Without that evidence the member cannot be told from a latest disk, and still waits for the confirmation.

**Test.** `TestLateMemberJoinsUnconfirmedConsistentCopy`.
