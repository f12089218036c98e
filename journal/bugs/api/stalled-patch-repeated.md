# A patch that had stalled was repeated over a later one

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** a developer (a model), when an independent tester's script for [an earlier fix](patch-passes-later-patch.md) failed once.

**Symptom.** A client behind a TCP proxy sent a `PATCH`, and its node paused for 2 s between the probe and the write. The client timed out and set another price elsewhere.
After the pause the first price returned. With 100 ms of delay at that node, which widens the window, it showed in the first round.

**Cause.** The client closed with the probe unread, which is a reset, and that proxy passes on only a FIN. The write's condition failed as it should, but the node read the version
again, and the proxy acknowledged the next probe.

**Wrong guess.** That this was only [the known limit of proxies](proxy-passes-abandoned-patch.md). Here the node has evidence: another patch applied while this one was stalled.

**Fix.** A patch whose conflict comes 400 ms or more after its read is not repeated, and gets 503. The script passed 5 of 5 rounds with that delay.
[A later fix](patch-stalled-in-second-read.md) covers the next read. A stall before the first read, or a client's timeout below 400 ms, remains that known issue.

**Test.** `TestStalledPatchIsNotRepeatedAfterConflict`.

**Cost.** Beside frequent patches of a SKU, a client with a round trip of 400 ms needs `If-Match`. Each conflict used to lengthen its lease.
That 503 is a known issue, and `TestSlowPatchFailsAfterConflictAsExpected` is expected to fail.
