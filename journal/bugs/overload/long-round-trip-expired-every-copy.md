# With a round trip over 1 s, every copy of a request expired

**Found by** an independent tester (a model).

**Symptom.** After its first answer from a leader, a gateway with a slow link completed no request.

**Cause.** The estimate of the leader's clock lags by the return path, so the round trip counts against a copy's lifetime of 1 s.

**Fix.** A leader marks a copy that expired on arrival. The gateway then adds that call's age to the lifetime, and lowers the addition with each faster
response. Extending it after any expiry would have kept abandoned copies alive in every stall. The request's own deadline still bounds each copy.

**Test.** `TestCallsCompleteWhenRoundTripExceedsCopyLifetime`.

**Cost.** The first call takes two round trips. Over such a link, a cancelled request can start up to one round trip later.
