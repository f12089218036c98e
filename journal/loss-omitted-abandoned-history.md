# The record of a loss omitted the writes of an abandoned history

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** All nodes returned to a consistent copy from before a sale and a deposit, and served a checkout. The order nodes' latest disks then returned, with `trust-disk`.
The sale's refund made the stock 128 of 100 supplied units, and `audit` had no `lost_write` for the deposit.

**Cause.** [The range of a loss](audit-after-accepted-loss.md) started after the participant's last attempt. That one is from the copy's history, and follows the attempts that it lacks.
The return to the copy was consistent, so it recorded nothing.

**Failed attempt.** The opening shows that the order group lacks the leadership which the participant last followed, but not where the histories diverged: each side stores only the other's last leadership.
Starting the range at the first term in that case withheld the restock of a sale that both histories have (999 of 1000 units).

**Fix.** A participant stores its last attempt from before each of the order group's last 32 leaderships. The range starts before the latest ones that the order group's history lacks.
It then also covers the other history's attempts. If the order group returns to that history, its new record supersedes this one.

**First version.** It stopped at any shared leadership. After an election without attempts it recorded a later range, which revived a superseded record and withheld restocks in 2 of 200 random histories.
The search now passes leaderships without attempts. Of 500 simulated histories, each with five returns of the order group, the inventory group or the cluster, 46 had a wrong restock before the fix and none after it.

**Tests.** `TestRefundOfSaleFromAbandonedHistoryRestocksNothing` and `TestRefundOfSaleInAbandonedLossRestocks` (sim). `TestSaleRestocksAfterOrderGroupReturnsToItsHistory` covers the first version.

**Cost.** Up to 32 entries of five numbers per stream, in each participant's checkpoint and opening, also without a rollback.

**Remaining.** The old symptoms return if the histories diverged over 32 leaderships ago, or under an earlier release. `TestRefundOfSaleFromLongAbandonedHistoryAddsStockAsExpected` is expected to fail.
