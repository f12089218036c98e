# A batch's purchase-limit declines blocked reads of its SKUs

**Found by** an independent tester of the commit protocol's fixes (a model), as a regression of [an earlier fix](limit-decline-before-commit.md).

**Symptom.** A batch alternated a valid and an over-limit cart of 500 SKUs, with 10 ms between zones. About 460 items got 503, and so did another client's read of a SKU, after 5 s.

**Cause.** Each decline waited until its cause was applied, and the customer's later carts waited behind it with their reservations. The waits added up, and none was long enough to release them.

**Fix.** Such a decline [aborts and is retried](limit-decline-after-limit-cleared.md), which delays no other cart. In one run of the same batch, all items got their outcomes and the read took 0.03 s.

**Test.** `TestLimitDeclinesDelayNoLaterCart` (sim).

**Cost.** That of the retry.
