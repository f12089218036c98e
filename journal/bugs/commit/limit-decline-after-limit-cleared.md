# A purchase-limit decline combined an old limit with a later order

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** Two carts of one customer had their votes under a limit of 1. A `PATCH` cleared the limit, the first cart then committed, and the second stored `purchase_limit_exceeded`.
While the limit existed the customer had no order.

**Cause.** The limit is known only at the vote, but the count included later commits. Two earlier fixes ([1](limit-decline-after-disconnect.md), [2](limit-decline-before-commit.md))
had moved the gateway's confirmation behind those commits, and left the vote before them.

**Fix.** The count must hold at the vote. If the customer has a checkout that was not yet applied when the attempt started, the attempt aborts and is retried, with new votes and a new confirmation.
The retry is declined if the earlier count still exceeds its limit and no refund has followed, so continuous checkouts cannot starve it. This replaces both earlier mechanisms, whose tests remain.

**Tests.** `TestLimitClearedBeforeCommitDeclinesNoCart` and `TestContinuousCheckoutsStarveNoLimitDecline` (sim).

**Cost.** One more attempt for a decline that is concurrent with its customer's commits, or with those of a customer in the same of 4,096 hash buckets. Another for each refund of the SKU in between.
