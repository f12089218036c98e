# A batch outlived its calls, and stored a decline

**Found by** an independent tester of the clients (a model).

**Symptom.** A batched checkout's context ended, and only then was the SKU off sale. 8 of 8 retries replayed `not_on_sale`.

**Cause.** A batch had no context, so its stream stayed open, and the node [confirmed that it waited](decline-after-disconnect.md).

**Fix.** A batch is cancelled once the contexts of all its items have ended. None of the 8 retries was then declined.

**Not fixed.** A batch with one waiting item stays open, since the API cannot cancel a part of it. Cancelling it with its first item would make every shopper who leaves resend the others' checkouts.
`TestCancelledItemOfOpenBatchIsDeclinedAsExpected` (e2e) is expected to fail.

**Test.** `TestBatchEndsWithTheContextsOfAllItsItems`.

**Cost.** One context check per sweep of a batch, more if its first items have ended.
