# A restore could not finish after another group's loss of it was accepted

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the fixes of accepted losses (a model).

**Symptom.** An inventory group lost a restore, and payment disks from the middle of that restore returned, each with `trust-disk`. Every `restore` failed with "run restore again", and the payment group stayed in the restore.

**Cause.** A group adopts the backup's ID when its loss is accepted. `restore` took that for a started restore, but the group serves and refuses batches.

**Fix.** `restore` skips a group that has the ID without the backup's term, and finishes the others. It then fails with the name of a group that lacks the rows.

**Test.** `TestRestoreFinishesBesideAcceptedLoss`.

**Open.** If the unfinished group is an order group and a participant lacks the rows, `restore` still refuses, now with the cause. A restoring order group records no such loss, and its streams do not open again
when it finishes, so its refunds could restock lost sales. `TestRestoreOfOrderGroupBesideAcceptedLossFailsAsExpected` shows the refusal.

**Cost.** None.

**Two corrections.** An independent tester of this fix (a model) found both:

- It took any `RestoredTerm` below the backup's for an adopted ID. A repeated backup keeps its ID but can have a higher term, so an interrupted restore could never finish. Only 0 now counts (`TestRestoreContinuesFromBackupWithHigherTerm`).
- An adopted group whose writes were stopped accepted `StartRestore` and was loaded, although the record of its loss still withheld restocks. It now gets no such request (`TestRestoreLoadsNoStoppedGroupWithAcceptedLoss`).
