# A half-closed client's patch got 503

**Found by** a developer (a model) who compared the fixes with the documents of the second release.

**Symptom.** An HTTP/1.1 client that closed its sending side before the node had read its `PATCH` got 503, even with an `ETag`.

**Cause.** A FIN counted as [the client's departure](patch-passes-later-patch.md).

**Fix.** A patch with an `ETag` that has a FIN behind it waits for [the probe of a delayed write](abandoned-write-after-pause.md). A closed socket answers with a reset, so its patch is still dropped.

**Not fixed.** A TCP proxy passes on a departed client's FIN and acknowledges the probe, so a patch without an `ETag` could overwrite a later one. It still gets 503.
So does every half-closed patch at HAProxy, which cannot probe its client.

**Tests.** `TestHalfClosedConditionalPatchIsAnswered`, `TestClosedConditionalPatchIsDropped`. `e2e/testdata/knownissues/half_closed_patch_is_refused.py` is expected to fail.

**Cost.** One system call per patch with an `ETag`.
