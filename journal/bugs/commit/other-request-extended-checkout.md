# A request with another cart kept a key's expired checkout running

**Found by** an independent tester of the core (a model).

**Symptom.** During an outage, a checkout got 503, and an edited cart followed under its key. After the outage the first checkout ran, and stored a decline whose cause had arisen after its 503.

**Cause.** Every request with the key extended the transaction's deadline, whatever its body.

**Fix.** Only the same request extends the deadline, or [confirms a decline](decline-after-disconnect.md).

**Test.** `TestDifferentRequestDoesNotExtendExpiredCheckout` (sim).

**Cost.** The different request waits for up to 3 s, until the abandoned one has expired.
