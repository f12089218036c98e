# Over-limit carts with one authorization were declined one at a time

**Found by** an independent tester of [the fix for a contended authorization](limit-decline-with-contended-authorization.md) (a model). It was a regression of that fix.

**Symptom.** 12 over-limit carts shared one authorization, beside the customer's continuous checkouts. With 50 ms between zones, their declines took up to 4.3 s instead of 0.3 s.

**Cause.** That fix made the gateways send the requests again, which discarded the earlier count.

**Failed attempt.** A retry in place alone was no better, because it asked inventory only once it had the authorization.

**Fix.** The transaction is retried in place, and prepares both together, like a first attempt.

**Test.** `TestContinuousCheckoutsStarveNoLimitDeclineWithContendedAuthorization` (sim).

**Cost.** None beyond that fix's.
