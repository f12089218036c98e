# `PatchSKU` took another writer's patch for its own

**Found by** an independent tester of the clients (a model). Two writers raised a price with `IfMatch` while the leader was killed, and both got `nil`.

**Cause.** After an unanswered attempt and a 412, the client read the SKU and reported success if the values were equal.

**Fix.** That result is `ErrOutcomeUnknown`. Keeping the comparison for patches without `IfMatch` was rejected: a conditional
patch with the same values would then succeed beside it on one version.

**Cost.** A patch whose response is lost is unknown even if it applied.

**Tests.** `TestPatchIsNotConfirmedByAnotherWritersEqualValues`. The case "lost response" of `TestPatchAppliesAtMostOnce` expected the guess, and now expects an unknown outcome.
