# A half-closed client's patch gets 503

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** a developer (a model) who compared the fixes with the documents of the second release.

**Symptom.** An HTTP/1.1 client that closes its sending side before the node has read its `PATCH` gets 503, even with an `ETag`. The second release did the same.

**Cause.** A FIN counts as [the client's departure](patch-passes-later-patch.md), because a patch must be dropped once its connection has closed.

**Failed attempt.** A patch with an `ETag` waited for [the probe of a delayed write](../backup/abandoned-write-after-pause.md) instead, which a closed socket answers with a reset.
That [applied the patches of clients that had closed behind a TCP proxy](closed-patch-applied-behind-tcp-proxy.md), and was undone.

**Not fixed.** Such a proxy passes on the same FIN for a close and a half-close, and acknowledges the probe in both cases. HAProxy cannot probe its client either. Refusing is the safe answer.

**Test.** `e2e/testdata/knownissues/half_closed_patch_is_refused.py` is expected to fail.
