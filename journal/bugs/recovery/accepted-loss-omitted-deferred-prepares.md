# An accepted loss omitted deferred prepares

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

- **Found by** an independent tester of the fixes for accepted losses (a model).
- **Symptom:** running payment nodes were copied while a customer's card checkout and deposit waited behind her sold-out cart. After a return to the copies and `trust-disk`, the authorization paid again, and `audit` did not name the deposit.
- **Cause:** the range of lost attempts begins after the participant's highest prepare, but another customer's prepare can overtake a deferred one.
- **Fix:** the search for an authorization has no lower bound. Any order of the customer uses its authorization, so a wider range is safe.
- **Test:** `TestAuthorizationOfLostDeferredPrepareStaysUsed` in the simulator.
- **Cost:** after a loss, each card checkout reads all its customer's orders from before that loss.
- **Remaining:** `audit` only counts such a deposit (`TestLossRangeOmitsDeferredDepositAsExpected`). A wider range would name deposits that the balance has, and a participant cannot tell a deferred attempt from one of another participant.
