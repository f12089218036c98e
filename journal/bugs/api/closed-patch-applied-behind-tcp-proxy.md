# A patch applied after its client had closed behind a TCP proxy

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** a developer (a model) who compared this release with the promises of the second.

**Symptom.** A client sent a `PATCH` with an `ETag` through a TCP proxy to a paused node, and closed. The node resumed 0.5 s later, and changed the price.
The second release dropped that patch, and so did this one without the proxy.

**Cause.** [An attempt to answer half-closed clients](half-closed-patch-refused.md) accepted a patch with a FIN behind it once TCP had acknowledged a probe. The proxy's TCP did that.

**Fix.** The attempt is undone, and the same run leaves the price unchanged. Waiting for the proxy's reset is no alternative: it need not come before a second write, or within any time.

**Tests.** `TestConditionalPatchIsDroppedAtUnreadFIN` replaces the attempt's test, which required the opposite. `TestClosedConditionalPatchIsDropped` stays.

**Cost.** A half-closed patch with an `ETag` gets 503 again, as in the second release.
