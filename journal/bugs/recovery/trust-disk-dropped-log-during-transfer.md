# `trust-disk` gave up the longest log while its member copied a checkpoint

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for queued reports](trust-disk-dropped-queued-report.md) (a model). One `trust-disk` lost a running holder's writes while it copied a checkpoint for 43 s. The second release lost them too.

**Cause.** The [wait for a log without its store](floor-ignored-detached-log.md) ended 30 s after `trust-disk`.

**Fix.** It lasts while that member runs. The tester's script then lost nothing, in one run. That [left the wait without an end](trust-disk-awaited-dead-checkpoint-source.md) if the checkpoint's source died.

**Tests.** `TestFloorCoversDetachedLog`. `TestTrustDiskGivesUpDetachedLogThatHasStopped` shows that the wait ends, and was added after a mutant had survived.

**Cost.** `trust-disk` takes effect only after the transfer.
