# audit missed lost deposits, and cut its list short

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

Found by an independent tester of the operator's tools (a model): after `trust-disk`, the audit was clean although a deposit and a
withdrawal were gone. With 400 lost charges it listed 100, and its JSON did not say so.

**Cause.** A balance was compared with the row's own `supplied`, which was rolled back with it. The list had a fixed limit.

**Fix.** Before a stream continues with unequal tallies, the order group logs both counts and the attempts that the participant never
had. The audit lists that, and the deposits, withdrawals and adjustments among those attempts. The limit is a million, with the field `truncated`.
Recomputing `supplied` from the records was rejected: a backup has no records of creations.

**Cost.** The metadata of checkpoints has version 3, with each stream's highest attempt.

**Limits.** The keys are not listed if the order group lost them. A write whose
prepare [waited behind a later one](../recovery/accepted-loss-omitted-deferred-prepares.md) at the moment of the copy is only counted. `e2e/testdata/knownissues/audit_counts_lost_deposit.py` shows the first case, and is expected to fail.
A participant's copy from an earlier release also had no keys listed, until [a later fix](audit-omitted-losses-of-upgrade-copy.md).

**Test.** `TestAuditListsEveryCommitOfAcceptedLoss`.
