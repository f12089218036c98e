# Carts for a sold-out SKU reserved the same payment one after another

**Found by** an independent tester of the core (a model), as a regression of the [inventory queues](bundle-livelock.md), before any release had them.

**Symptom.** Without a fault, 1,900 card checkouts of one customer that shared 10 authorizations took 5 s for a SKU with 5 units, and up to 743 got 503.
Balance checkouts of an account with funds for only a few did the same.

**Cause.** After any contention a retry prepared the payment first, and ignored that the SKU was probably sold out. So only the cart that held the funds or the
authorization reached the inventory group and got its decline. A trace had 414,250 contended payment votes for 7,600 carts. The first guess, that the carts
waited for exclusive attempts, was wrong.

**Fix.** After a contended payment, the retry prepares a SKU that is probably sold out together with the payment. A No needs no reservation, so the first decline
lets all carts for as many units be declined on their next attempt. Only the order of prepares changes, to one that first attempts already use; each decline still needs its
own vote. A cart that has yielded in a queue keeps the participants' order. The bursts now take 0.2 s.

**Test.** `TestCartsWithContendedPaymentAreDeclinedConcurrently` (sim).

**Cost.** If the SKU was restocked, such a retry can reserve units and then abort. A declined cart whose authorization another cart has reserved needs a
[search of the customer's orders](card-declines-searched-all-orders.md); with 300,000 orders the bursts took 0.8 and 1.5 s.

**Not fixed.** [Carts that need both scarce funds and scarce stock](busy-customers-checkouts-starved.md).
