# A slow purchase count made other shoppers' reads fail

**Found by** an independent tester of storage (a model).

**Symptom.** One checkout of a customer with a million orders took 10 s, and reads of its SKUs got 503.

**Cause.** The limits arrive with the votes, so the count ran with the cart reserved, and reads wait for reservations.

**Fix.** After 50 ms the attempt aborts and the count continues. Its result, with the commits that were proposed meanwhile, goes to the cache,
where the retry finds it. The customer's other limited checkouts wait for the same count, also without reservations.

**Test.** `TestSlowPurchaseCountKeepsNoReservation` (sim).

**Cost.** Such a checkout takes a second attempt, and can lose the last unit meanwhile. The count is as slow as before.
