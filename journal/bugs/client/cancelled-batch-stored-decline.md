# A batch outlived its calls, and stored a decline

Superseded by [A batch ends with the context of any of its checkouts](../../decisions/client/batch-cancellation.md).

**Found by** an independent tester of the clients (a model).

**Symptom.** A batched checkout's context ended, and only then was the SKU off sale. 8 of 8 retries replayed `not_on_sale`.

**Cause.** A batch had no context, so its stream stayed open, and the node [confirmed that it waited](../commit/decline-after-disconnect.md).

**Fix.** A batch is cancelled once the contexts of all its items have ended. None of the 8 retries was then declined.

**Not fixed.** A batch with one waiting item stays open, since the API cannot cancel a part of it.
`TestCancelledItemOfOpenBatchIsDeclinedAsExpected` (e2e) is expected to fail.

**Failed attempt.** Cancelling a batch with its first item makes the others retry, in batches with further shoppers who leave. It was measured at 4,000 checkouts/s, against a mock server that answers after 300 ms.
If 1% of the shoppers left after 100 ms, the checkouts sent doubled. If 10% did, all 18,000 others missed their deadline of 2 s, against none without the change.

**Test.** `TestBatchEndsWithTheContextsOfAllItsItems`.

**Cost.** One context check per sweep of a batch, more if its first items have ended.
