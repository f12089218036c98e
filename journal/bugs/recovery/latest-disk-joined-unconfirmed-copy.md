# A latest disk joined an unconfirmed consistent copy

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [an attempted fix](../recovery/late-member-of-copy-stayed-out.md).

**Symptom.** Both databases started from one copy by mistake, which a missing node kept unconfirmed. One node got its latest disk back before the others.
With every latest disk in place, the cluster served nothing until `trust-disk --accept-data-loss`. No write was lost.

**Cause.** That disk passed for the copy's late fifth member, followed its leader, and [inherited the record of the rollback](latest-disks-inherited-rollback.md).

**Fix.** The attempt is undone: beside a leader on an unconfirmed copy, a disk that may be later always waits. Between two leaders it [still joined](latest-disk-joined-leaderless-copy.md).

**Cost.** The late member's outage is back.

**Test.** `TestLatestDiskStaysOutOfUnconfirmedConsistentCopy`.
