# A refund restocked nothing for a sale that had returned

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the commit protocol's fixes (a model), as a regression of [the fix for lost sales](refund-restocked-lost-sale.md).

**Symptom.** An inventory group returned to an older copy and then to a newer one, each with `trust-disk`. The newer copy had a sale of 30 units, whose refund left the stock at 70 of 100.

**Cause.** A refund used the union of all recorded losses.

**Fix.** It ignores superseded records, [as `audit` does](../tools/audit-listed-returned-writes.md).

**Test.** `TestRefundRestocksSaleThatReturnedWithNewerCopy` (sim).

**Cost.** None.
