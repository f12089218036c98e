# A full queue of leases made conflicting patches fail

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** an independent tester of [the fix for a stalled second read](patch-stalled-in-second-read.md) (a model). It was a regression of that fix.

**Symptom.** 5 of 350 patches from 70 clients got 503.

**Cause.** The leader queues at most 32 reads, and the time outside that queue counted as a stall.

**Fix.** A repeated read displaces the last first attempt, whose gateway asks again.

**Test.** `TestRepeatedReadDisplacesFirstAttemptFromFullQueue`.

**Cost.** A patch that conflicts beside 32 waiting patches of its SKU that have conflicted or have an `ETag` can still get 503.
