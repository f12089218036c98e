# `trust-disk` discarded a member's own log while its checkpoint was being transferred

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent reviewer of the documents and an independent tester of recovery (both models), the latter on real processes.

**Symptom.** A member had the only copy of an acknowledged checkout in its log, had lost its store, and was copying a checkpoint. The runbook's `trust-disk` on every waiting member erased that log.
`status` did not show the transfer.

**Cause.** The call discarded a log without its store unconditionally.

**Fix.** The replica remembers the consent. It discards the log only after it has asked every member, and 30 s after the last sign of a transfer. The consent ends when the checkpoint arrives. `status` names the transfer.

**Cost.** The call takes effect no earlier than 2 s after the node's start. A member whose transfers keep failing must be repaired or stopped.

**Wrong advice.** The runbook first said to stop the source of such a transfer. An independent tester of this fix (a model) followed that with a full holder, and the group lost its whole history, because the source had the only store.
Stopping the holder lost only the last checkout. The next advice, to stop the holder, let another tester (a model) lose a SKU in a second group of that node. The runbook now has the other groups recover first, which kept that SKU.

**Limits.** A source that still writes its checkpoint, or a restart of the holder, leaves no sign of a transfer. [Late replies](trust-disk-ignored-late-transfer-reply.md) did not either.

**Test.** `TestTrustDiskKeepsLogDuringCheckpointTransfer`.
