# A large batch never finished on a slow link

**Found by** an independent tester of the clients (a model), after the fix in `batch-timeout-never-grew.md`.

**Symptom.** A batch whose upload took longer than eight attempt timeouts was resent until its checkouts ended unknown.

**Cause.** A batch of up to 1 MiB had the timeout of one checkout.

**Fix.** A batch that contains a retry gets the timeout once more per 64 KiB. Smaller batches would share the same link, and all time out together.

That was not enough behind a relay of 50 kB/s: the retry budget releases items a few at a time, so the retries are small batches, and they queue
behind the bytes of abandoned attempts. Over HTTP/2, a transfer's timeout therefore restarts with each frame of its response, and with the answer to a `PING` that follows
each frame of its body or of an earlier one. The first version counted any frame of the connection: a tester (a model) showed that other calls then kept a batch at a
paused node behind HAProxy for 30 s (`TestTransferTimesOutBesideOtherTransfers`). HTTP/1.1 hides an upload's progress in the socket, so the timeout of `CheckoutBatch` also doubles with every attempt.

**Tests.** `TestBatchCrossesSlowLink`, `TestTransferOutlastsItsTimeoutWhileItProgresses`, and `TestRetryOfLargeBatchGetsTimeForItsSize` with an emulated link. The tester's script was not kept.

**Cost.** A retried large batch at a node that acknowledges it and never answers waits up to 17 times as long.
