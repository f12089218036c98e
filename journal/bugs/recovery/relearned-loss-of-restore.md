# An order group learned a superseded loss of a restore again, and kept it

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the fixes of accepted losses (a model).

**Symptom.** An inventory group lost a restore, got its disks back, and sold. The order group was rolled back, and the inventory group returned to the disks without the restore and then to its latest ones.
Refunds of the restored orders added no stock.

**Cause.** The order group logged the old disks' record of the loss after the record that had superseded it, and the order of the log decides which is current.

**Fix.** [An opening with the restore shortens that record](../backup/restore-loss-outlived-later-attempt.md), and the participant's later records are logged again after it. `audit` lists a repeated record once.

**Test.** `TestRelearnedLossOfRestoreEndsWithRestoredDisks` (sim). It had a stock of 996 of 1,000.

**Cost.** That of the linked fix.
