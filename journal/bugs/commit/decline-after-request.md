# A decline whose cause arose after its request

**Found by** an independent tester of transactions (a model).

**Symptom.** A checkout got 503 during a split of the databases. The stock then ran out and returned, and the retry replayed `out_of_stock`.

**Cause.** A transaction lived for 5 s after its last copy arrived, so a parked one made its first attempt when no client waited.
A delayed prepare had the same effect.

**Fix.** A transaction has the deadline of its latest copy (`coordinator/deadline.go`). After it, no attempt starts, and a No is stored only if
another copy of the same request shows that the client still waits. A new request for the key gets a new vote.

**Not covered.** A disconnect sends no message, so the leader regards that request as waiting until its last copy expires, at most 1 s later.
[A confirmation by the gateway](decline-after-disconnect.md) has since replaced the rule for a No.

**Tests.** `TestParkedCheckoutStoresNoDeclineAfterItsRequest`, `TestDelayedPrepareStoresNoDeclineAfterItsRequest` (sim).

**Cost.** After an outage, a transaction whose copy has expired waits for the gateway's next one.
