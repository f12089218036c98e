# The record of a loss omits the writes of an abandoned history (open)

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** All nodes returned to a consistent copy from before a sale and a deposit, and served a checkout. The order nodes' latest disks then returned, with `trust-disk`.
The sale's refund made the stock 128 of 100 supplied units, and `audit` had no `lost_write` for the deposit.

**Cause.** [The range of a loss](../tools/audit-after-accepted-loss.md) starts after the participant's last attempt. That one is from the copy's history, and follows the attempts that it lacks.
The return to the copy was consistent, so it recorded nothing.

**Failed attempt.** The opening shows that the order group lacks the leadership which the participant last followed, but not where the histories diverged: each side stores only the other's last leadership.
Starting the range at the first term in that case withheld the restock of a sale that both histories have (999 of 1000 units).

**Fix that was undone.** The participant stored its last attempt for each of the last 32 leaderships, and the range started after the last leadership that both sides have. Its first version withheld restocks after an election without attempts.
With that corrected, none of 500 simulated random histories had a wrong restock, against 46 without it, and the tester's case passed once on real nodes.
An independent tester of that fix (a model) then showed three new errors on real nodes, in each of which a refund added no stock and `audit` listed an intact deposit as lost:
after copies of different ages had been tried, after 33 elections on an order group's old disks, and after 34 idle elections once its latest disks were back.
The wider range also covers writes that the participant has, so it is right only while a later record supersedes it. Those errors follow the recommended return to the latest disks, so the fix was undone.

**Test.** `TestRefundOfSaleFromAbandonedHistoryAddsStockAsExpected` (sim) is expected to fail. It also requires the restock of the shared sale.
