# One customer's over-limit carts took the balance in turn

**Found by** an independent tester of the core (a model).

**Symptom.** Of 1,000 over-limit checkouts with a balance for one, about 770 got 503.

**Cause.** A Contended payment vote aborted the attempt without a check of the limits that inventory had already sent.

**Fix.** A contended cart is checked as a [queued one](other-groups-limit-held-last-unit.md) is.

**Test.** `TestOverLimitCartsAreDeclinedWithoutTheirFunds` (sim).

**Cost.** A count of purchases for each contended attempt with a limited SKU.
