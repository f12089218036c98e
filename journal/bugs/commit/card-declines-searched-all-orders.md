# Card declines searched all of a customer's orders, one after another

**Found by** an independent tester of the core (a model), as a regression of the fix that made `authorization_used` precede other declines.

**Symptom.** A customer with 100,000 orders sent 500 card checkouts for 100 units. Hundreds got 503, and so did other shoppers' reads of
the next SKU that this customer bought, for 16 to 42 s.

**Cause.** A shortage declined contended checkouts without a payment vote, so each searched the orders for its authorization. The declines and the
customer's later attempts kept their reservations meanwhile.

**Fix.** A shortage declines a card checkout only if it has its payment vote. Cancellations still search, but consecutive ones share one search.
After 50 ms, the customer's attempts release their reservations, and new ones wait without any. Aborting only the later attempts was not enough:
the cancelled ones held stock too. Their aborts now precede their log entries, which is safe because no leader can commit them.

**Test.** `TestSlowAuthorizationSearchIsSharedAndKeepsNoReservation` (sim).

**Cost.** That customer's writes wait for up to two searches.
