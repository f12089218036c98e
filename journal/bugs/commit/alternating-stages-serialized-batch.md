# A customer's batch ran one round trip at a time

**Found by** an independent tester of the core (a model), as a regression of [the single order of a customer's commits](purchase-limit-patch-race.md).

**Symptom.** Of 1,000 carts that alternated between a sold-out and a contended SKU, a quarter got 503 after 5 s.

**Cause.** A sold-out cart prepared inventory first, and a contended one payment first. No prepare passes an earlier one of its customer, so each cart's
first stage waited for the previous cart's second.

**Fix.** A sold-out cart whose inventory prepare would wait takes the common order, payment first.

**Test.** `TestBatchOfSoldOutAndContendedCartsPreparesConcurrently` (sim).

**Cost.** Such a cart reserves its funds for one round trip.
