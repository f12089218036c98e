# The retry of a lost refund restocks a second time (open)

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** The order and payment groups returned to a copy from before a restocking refund, which an inventory group on other machines kept. After `trust-disk`, the refund's retry made the stock 130 of 100 supplied units.
For a card's refund, [which may be repeated](refund-created-money-after-accepted-loss.md), the order group's rollback is enough.

**Cause.** Only the order group's record and the payment group's charge show that an order is refunded. An inventory group's prepare names no order.

**Failed attempt.** The record of the loss shows that the inventory group has more commits. Restocking nothing for the orders before such a record also withheld the units of an order's first refund (999 of 1000).

**Why the stored data allows no fix.** Take two equal orders, of which one had the lost refund. Once both groups have lost it, the disks are the same whichever it was, but a refund must restock for only one of them.
A card's charge can name the order, but does not show whether the inventory group has the restock. A fix needs an inventory row per refunded order, in the log, the store and backups; that was not tried.

**Test.** `TestRetryOfLostRefundRestocksTwiceAsExpected` (sim) is expected to fail, for a balance and for a card. It also requires the restock of the other order.
