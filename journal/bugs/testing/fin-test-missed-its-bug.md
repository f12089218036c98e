# The test of a patch's FIN missed its bug

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** an independent tester of [the patches' leases](../api/distant-patch-starved.md) (a model).

**Symptom.** With both checks for a FIN removed from `internal/api/patch.go`, the package's tests passed.

**Cause.** A FIN makes the server send all nine early bytes, so the next probe is cancelled as a tenth, without those checks.

**Fix.** Two more tests, which fail without the checks: `TestPatchIsCancelledByFINDuringProbe` and `TestPatchIsDroppedAtUnreadFIN`.
