# The loss of a restore stayed current beside disks with the restore and a later sale

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

**Found by** an independent tester of the fixes of accepted losses (a model).

**Symptom.** An inventory or payment group lost a restore, and later returned to disks with the restore and a newer sale. Refunds of restored orders added no stock,
and `audit` named restored deposits as lost. The order group had the record of the loss from its own returning disks, after the cluster had served from a consistent copy.

**Cause.** [A record ends](../recovery/returned-restore-stayed-lost.md) only if it reaches the start of a later one, which follows the participant's last attempt. An opening's proof of the restore ended nothing.

**Fix.** Before such a stream opens, the order group logs the record again without the restored attempts. In the same command follow the participant's own later records, and the other current ones, which the shortened record would supersede.
Dropping the whole record was rejected: it can also cover sales that the returning disks lack.

**Test.** `TestLossOfRestoreEndsDespiteLaterAttempt` (sim). It had a stock of 997 of 1,000.

**Open.** The shortened record still covers the writes between the restore and the consistent copy. Their refunds add no stock, and `audit` names their deposits.
As for [the abandoned history](../recovery/loss-omitted-abandoned-history.md), the opening does not show where the two histories diverged. `TestRefundOfSaleInAbandonedLossAddsNoStockAsExpected` (sim) shows it.

**Cost.** One more log entry before that stream opens, and one more `accepted_loss`.
