# `limit_exceeded` was stored for a cause that arose after a disconnect (N109)

**Found by** an independent tester of client histories (a model).

**Symptom.** A customer had 99 holds, and the 100th was delayed. The client of a further hold disconnected before the 100th committed. Its key replayed
`limit_exceeded`, although the customer had 100 holds during none of its requests.

**Cause.** A cart with a purchase limit starts its client liveness check at its votes. The holds are counted later, and their decline reused that confirmation.

A second path needed no purchase limit. The count includes proposed holds. While the order group's log was stalled, the gateway confirmed the client, and the 100th hold
committed only after it had left.

**Fix.** A decline by an operation's check discards the earlier queries, and their late replies. If only proposed holds reach the limit, the attempt aborts, and
its retry counts them in the store. Purchase limits already had that rule.

**Test.** `TestHoldLimitIsNotStoredAfterDisconnect` (sim), with both paths.

**Cost.** A hold that reaches the limit concurrently with others is declined one attempt later.
