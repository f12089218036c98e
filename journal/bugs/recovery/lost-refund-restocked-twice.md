# The retry of a lost refund restocks a second time (open)

Superseded by [Salvage offline instead of serving after a loss](../../decisions/recovery/salvage.md).

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** The order and payment groups returned to a copy from before a restocking refund, which an inventory group on other machines kept. After `trust-disk`, the refund's retry made the stock 130 of 100 supplied units.
For a card's refund, [which may be repeated](refund-created-money-after-accepted-loss.md), the order group's rollback is enough.

**Cause.** Only the order group's record and the payment group's charge show that an order is refunded. An inventory group's prepare names no order.

**Failed attempt.** The record of the loss shows that the inventory group has more commits. Restocking nothing for the orders before such a record also withheld the units of an order's first refund (999 of 1000).

**Why the stored data allows no fix.** Take two equal orders, of which one had the lost refund. Once both groups have lost it, the disks are the same whichever it was, but a refund must restock for only one of them.
A card's charge can name the order, but does not show whether the inventory group has the restock.

**Prototype with new data.** A refund's prepare named its order, the inventory group stored a row at the commit, and a restock that found that row was retried with 0 units. In the simulator, the stock was then correct for a balance
and for a card, and the other scenarios of lost sales passed. It was not adopted: it adds a row and a read that can fail to every refund, also without any rollback, and no time was left to test that on real stores.
It also lacked the rows' export to backups, and cannot cover the refunds of earlier releases.

**Failed attempt without new data.** Limiting a restock to the SKU's sold units made the test pass, but only because it leaves no sale open. Beside an unrefunded sale, the stock was 996 instead of 995.

**Test.** `TestRetryOfLostRefundRestocksTwiceAsExpected` (sim) is expected to fail, for a balance and for a card. It also requires the restock of the other order.
