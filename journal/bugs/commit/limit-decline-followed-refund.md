# A purchase-limit decline was stored after the refund that ended its cause

**Found by** an independent tester of earlier testers' leads (a model).

**Symptom.** A refund got 201, a read then showed no outcome for the customer's next key, and that key then got `purchase_limit_exceeded`. No order of the three explains that.

**Cause.** A cart that waits for stock has its limit checked at once, without the customer's undecided attempts. That is right only if the decline precedes them in the log.
The count's read and [the decline's confirmation](decline-after-disconnect.md) let an earlier refund be proposed first.

**Fix.** Such a decline is dropped if a refund of the customer was proposed since the check began. The gateway sends the request again.

**Rejected.** Waiting for the customer's earlier attempts, which can be queued for the same unit.

**Test.** `TestLimitDeclineDoesNotFollowRefundThatEndsItsCause`.

**Cost.** 16 KiB per leader, and a retry if the customer, or another that shares one of the 4,096 counters, is refunded meanwhile.
