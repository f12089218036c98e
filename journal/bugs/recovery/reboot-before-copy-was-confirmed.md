# A reboot before a consistent copy was confirmed stopped the cluster

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes.

**Symptom.** Both databases returned to one copy, and the members of an order group rebooted while a late node delayed its confirmation.
The group then reported `rolled_back`, and no checkout committed. Nothing more was lost.

**Cause.** The group was already reconciled, which had confirmed its payment group. Its second recovery counted as another return to a copy, although
no log was short this time. That voided the reconciliation, and the confirmed payment group then seemed not to have returned with it.

**Fix.** A recovery records a new return only if a member has a short log, or knows a later return than the floor's log does. Otherwise the reboot has the result of a crash.

**Cost.** A return to a copy that was made during such a wait, with a reboot, is now detected like any other [rollback with a reboot](rollback-of-unshared-writes.md).

**Test.** `TestConsistentCopyServesAfterRebootBeforeConfirmation`.
