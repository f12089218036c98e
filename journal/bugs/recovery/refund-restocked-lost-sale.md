# The refund of a lost sale added stock

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

**Found by** a developer (a model) who fixed [the same mistake for money](refund-created-money-after-accepted-loss.md).

**Symptom.** An inventory group returned to a copy from before a sale, and `trust-disk` accepted that. The order's restocking refund then made the stock 11 of 10 supplied units.

**Cause.** An inventory group has no rows per order, so it cannot tell that it never removed the units.

**Fix.** The order group can: [its record of the loss](../tools/audit-after-accepted-loss.md) has the range of attempts that the inventory group never had, and backups keep it.
A refund returns 0 units for each line that such a record covers. The order's other lines restock, and its purchase limits are freed as before.

**Tests.** `TestRefundOfLostSaleRestocksNothing` and `TestRefundRestocksOnlyLinesThatWereNotLost` (sim). `TestRefundOfUndeliveredSaleRestocks` covers a sale that the copy has only as a prepare.

**Cost.** An operator who has removed the lost sale's units by an adjustment must add them by another after its refund. The order group cannot tell what an adjustment was for.

**Remaining.** The range omits a sale whose [prepare was deferred](accepted-loss-omitted-deferred-prepares.md) when a running group was copied (`TestRefundOfLostDeferredSaleAddsStockAsExpected`).
It also omits sales of the first release, those in the last term of [a copy from the second](../tools/audit-omitted-losses-of-upgrade-copy.md), and losses that an earlier release accepted.

**Attempts at the rest.** Each was a prototype, run against the simulator's scenarios of lost sales.

| Attempt | The deferred sale | Why it was dropped |
|---|---|---|
| Start the range with the last attempt's term | Correct | It withheld the units of sales that the group has: 989 instead of 991 in `TestRefundOfLostSaleRestocksNothing`. |
| Limit a restock to the SKU's sold units | Correct, but only because no other sale is open | Any unrefunded sale leaves room for the excess: 996 instead of 995, after a repeated refund. |
| An inventory row per sale, without which a refund restocks nothing | Correct | Restored sales have no row, and were withheld (997 of 1000). With those exempt, the scenarios passed. But it adds a permanent row to every sale of every cluster, and sales of earlier releases have no row either. |

A logged announcement of each deferred prepare was not tried.
