# Replacing a running sale misjudged the carts in flight (N102)

**Found by** an independent tester of client histories (a model).

**Symptom.** A `PATCH` replaced a running sale by one that started at that moment. Carts in flight got stored declines whose causes were never true, or committed past the purchase limit.

**Cause.** The vote combined the SKU's new sale with the attempt's earlier time, at which only the old sale had applied. The cart was judged as if there were no sale.

**Fix.** The vote says for which period it holds. If that has ended when the vote arrives, the cart is retried with a new time. [The design](../../decisions/commit/time-bounds.md) has the other options.

**Test.** `TestReplacedSaleJudgesCartInFlightByOneVersion` (sim).

**Cost.** One more attempt for a cart that is in flight when a sale starts or ends. The vote's format needs cluster version 2.
