# On slow links, refunds kept a sold-out SKU contended

**Found by** the author of [the inventory queues](refunds-kept-sku-contended.md) (a model).

**Symptom.** With simulated links of 100 ms and a stream of restocking refunds, about 480 of 800 buyers got no answer.

**Cause.** A No needs two generations of reservations without a new credit: the pending credits, and the debits that take their units. Two fixed
timeouts ended that wait. After 500 ms the queue presumed a reservation to be in doubt, and let credits pass. After 1 s the coordinator aborted a
queued debit, whose retry then followed the credits.

**Fix.** A queue measures each generation. After one that changed the stock, its stall timeout is at least three times that duration, and the oldest credit
lets later debits go first for as long. A generation that changed nothing gives no estimate, since it may have ended by a timeout. A queued attempt
lasts for at least ten vote latencies. No vote changes, only when it is cast.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Decline a debit by a linearizable read, which ignores later credits | No change. Each returned unit takes a generation to sell, so the stock was never 0. |
| Scale only the stall timeout | No change, because of the coordinator's timeout. |
| Scale both timeouts, and reserve a credit as soon as it is the oldest | Up to 4 buyers got no answer at 100 ms, and about 270 at 150 ms. |

**Test.** `TestRefundsOnSlowLinksLeaveRoomForDeclines` (sim). All buyers get an answer up to 150 ms. At 200 ms, where a checkout alone takes over a second,
declines continue, but 3 to 11% of the buyers exceed a request's 5 s.

**Still open (U52).** [Read points](../../decisions/commit/read-points.md), which are since reverted, lowered the p99 at 100 ms from 3.1 to 3.7 s to 2.8 to 2.9 s. At 200 ms, 186 to 259 of the 800 buyers had no answer before them, and 227 to 249 with them.
There a decline alone takes about 2.6 s, and the two generations as long again, which no order of the queue removes. Never queueing credits left over 400 without an answer, and reserving each as soon as it is the oldest 250 to 322.
`TestRefundsOnVerySlowLinksStarveDeclinesAsExpected` shows it.

**A lead that did not hold.** The expiry of queued debits after 1.5 s was suspected of stopping all progress on slow links. With links of 300 to 500 ms
and clients that retry, bundles sold out and were declined before this change too. The expiry now scales with the stall timeout.

**Cost.** A restock of a contended SKU waits for up to three generations. If a coordinator fails just after a slow generation, the SKU's queue blocks
prepares that fit for up to 10 s instead of 500 ms.
