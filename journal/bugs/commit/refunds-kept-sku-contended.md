# Refunds from many order groups kept a SKU contended

**Found by** an independent tester of transactions (a model).

**Symptom.** With 16 or more order groups, buyers of a sold-out SKU got 503 for as long as restocking refunds arrived.

**Cause.** Each coordinator delayed only its own credits. Together they always left one pending, so no vote could be No.

**Fix.** The inventory leader, which sees all credits, [queues](bundle-livelock.md) them behind the waiting debits, and reserves them together
when one is the oldest. Coordinators [keep their own delay too](restocks-passed-yielded-carts.md).

**Test.** `TestRefundsFromManyCoordinatorsLeaveRoomForDeclines` (sim).

**Cost.** A restock of a SKU whose last units are in doubt waits up to 500 ms, once, instead of 150 ms each time. Credits pass the queue after that,
which [kept the bug on slow links](slow-refunds-kept-sku-contended.md).
