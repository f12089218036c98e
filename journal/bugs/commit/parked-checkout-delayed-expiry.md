# A parked checkout kept its hold from expiring

**Found by** an independent tester of the core (a model), as a remainder of [N108](abandoned-request-kept-lock.md). 67b5aa4f has it too.

**Symptom.** One of two payment sets was down, and a hold's checkout was retried for 15 s. The hold expired 16 s late, and another customer got `out_of_stock` for its unit.

**Cause.** The checkout kept the hold's lock while it was parked, and each retry extended its deadline. Only a new transaction compared the time with `expires_at`.

**Fix.** A checkout without an attempt ends once its hold is due, whether it is parked, blocked or backing off. The gateway's next copy then waits for the expiry, as any late checkout does.

**Test.** `TestParkedCheckoutDoesNotDelayExpiryOfItsHold` (sim).

**Cost.** None. An attempt that starts just before `expires_at` still keeps the lock until its timeout.
