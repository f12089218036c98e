# An applied patch matched `PreconditionFailed`

**Found by** an independent tester of the clients (a model). The fix in `patch-confirmed-by-equal-values.md` had caused it.

**Symptom.** After a leader's restart, a caller that tested `PreconditionFailed` first, as documented, applied its change twice.

**Cause.** An unknown outcome matches its last attempt's error. That was the 412 which the patch's own first attempt had caused.

**Fix.** An unknown outcome never matches `PreconditionFailed`. A patch with `IfMatch: "*"`, which no ETag protects, is no longer resent.

**Tests.** `TestPatchAppliesAtMostOnce`, `TestPatchIsNotResentWithoutETag`.

**Cost.** None.
