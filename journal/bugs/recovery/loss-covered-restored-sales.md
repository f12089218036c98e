# A loss after a restore covered the restored sales

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the commit protocol's fixes (a model), as a regression of [the fix for lost sales](refund-restocked-lost-sale.md).

**Symptom.** A cart reached a new cluster before `restore` and stored nothing. The inventory group later returned to a copy from just after the restore, with `trust-disk`. The refund of a restored order restocked nothing.

**Cause.** The range of a loss starts after the participant's last attempt. That was the early cart's, whose term was below those of the restored attempts.

**Fix.** The range starts after the restored terms, unless the participant lacks the restore.

**Tests.** `TestLossAfterRestoreOmitsRestoredSales` (sim). The tester also noted that no test depended on the order group of a record; `TestRestoredLossCoversOnlySalesOfItsOrderGroup` now does.

**Cost.** None.
