# `backup` overwrote the last copy of a lost deposit or patch

Superseded by [Immutable backup points](../../decisions/backup/immutable-points.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a rollback and `trust-disk`, the next backup replaced a balance of 6000 by 1000 or, with two replica sets of order nodes, a price of 777 by 100.

**Cause.** [The earlier fix](backup-overwrote-lost-patch.md) compared barrier epochs, and only those of inventory groups. An intact order group resends its last barrier,
and a backup into another directory starts a new one, so the evidence did not last.

**Fix.** Each part of rows has its group's history point, and the next backup asks whether the group's history contains it. No later write can restore a lost point.
Comparing the accepted losses would miss a patch, which no tally covers.

**Tests.** `TestBackupKeepsDepositThatThePaymentGroupHasLost` and `TestBackupKeepsPatchThatTheClusterHasLost`.

**Cost.** One request per inventory and payment group. A payment group's rollback needs a new directory even if it lost nothing.

**Remaining.** A backup of an earlier release has no points, and a group forgets those from about 4,000 elections ago (`TestLostPointIsAcceptedAfterManyElectionsAsExpected`).
