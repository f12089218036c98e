# The record of a loss omits the writes of an abandoned history (open)

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** All nodes returned to a consistent copy from before a sale and a deposit, and served a checkout. The order nodes' latest disks then returned, with `trust-disk`.
The sale's refund made the stock 128 of 100 supplied units, and `audit` had no `lost_write` for the deposit.

**Cause.** [The range of a loss](audit-after-accepted-loss.md) starts after the participant's last attempt. That one is from the copy's history, and follows the attempts that it lacks.
The return to the copy was consistent, so it recorded nothing.

**Failed attempt.** The opening shows that the order group lacks the leadership which the participant last followed, but not where the histories diverged: each side stores only the other's last leadership.
Starting the range at the first term in that case withheld the restock of a sale that both histories have (999 of 1000 units).

**Prototype.** The participant stored its last attempt for every leadership, and the range started after the last leadership that both sides have. Its first version withheld restocks after an election without attempts.
With that corrected, none of 500 simulated random histories had a wrong restock, against 46 without it, and the tester's case passed once on real nodes.
It was not adopted, because it changes the checkpoints and openings of every cluster, also without a rollback.

**Test.** `TestRefundOfSaleFromAbandonedHistoryAddsStockAsExpected` (sim) is expected to fail. It also requires the restock of the shared sale.
