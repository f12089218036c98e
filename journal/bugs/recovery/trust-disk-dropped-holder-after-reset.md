# `trust-disk` gave up a running member after a TCP reset

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for queued reports](trust-disk-dropped-queued-report.md) (a model). Resets for 1.5 s during a `trust-disk` loop lost a running holder's writes. The second release lost them too.

**Cause.** The end of a connection counted as the end of the member's process.

**Fix.** A reset does not end the wait for a member that has reported. The tester's script then lost nothing, in one run.

**Cost.** `trust-disk` takes effect up to 30 s after the stop of a member that had reported. With a loop that began 3 s after such a stop, a checkout committed after 28 to 31 s in 12 runs.
An earlier tester's script for that case allows 30 s, and so fails now and then.

**Tests.** `TestRepeatedTrustDiskAwaitsSilentHolder`. `TestTrustDiskSkipsStoppedMemberThatNeverReported` bounds the cost, and was added after a mutant had survived.
