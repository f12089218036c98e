# A reported rollback was forgotten, and a cancelled key committed

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

**Found by** an independent tester of [the change that caused it](copy-kept-ended-accusation.md) (a model).

**Symptom.** The latest order disks returned briefly after a reported rollback. The payment nodes then rebooted, the old disks returned, and the cluster served from them.

**Cause.** The participant dropped its record of the short logs at the first match. The evidence that replaces it, the coordinator's leadership, is logged only when the stream opens.

**Fix.** That change is undone.

**Test.** `TestRollbackIsRememberedUntilStreamsReopen`.

**Cost.** The refusal that the change had removed is a known issue again.
