# A refund created money after an accepted loss

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `trust-disk`, a balance of 1000 became 1100 by the refund of an order whose charge was lost, or by the repeat of a refund that
only the order group had lost.

**Cause.** The payment group voted on a refund by the balance alone.

**Fix.** Its leader reads the charge. If that is refunded, the outcome is `already_refunded`. If it is absent, the coordinator retries with a credit of 0,
so the order is refunded and its stock returns. A card's refund changes no balance, and may be repeated, because its event may be among the lost
writes. `backup` no longer takes the replaced row for a lost one.

**Rejected.** Omitting the credit when the commit is applied would make every replica read the charge, and a damaged one would stop the group.
Committing the repeated refund without a credit could restock twice.

**Tests.** `TestRefundOfLostChargeCreditsNothing`, `TestRefundThatOnlyOrderGroupLostIsNotRepeated` and `TestRefundOfUndeliveredChargeIsCredited` in the simulator. `TestRefundOfUnreadableChargeIsRetried` covers a damaged store.

**Cost.** Each refund to a balance reads two more rows, and gets 503 while its charge is unreadable. An order whose refund was lost stays `committed`.

The same refund [also added stock](refund-restocked-lost-sale.md).
