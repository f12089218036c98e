# `trust-disk` gave up a running member's log while the source of its checkpoint was silent

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes.

**Symptom.** One member had the longest log but no store, three were empty and trusted, and the fifth had the only checkpoint. An acknowledged checkout was lost, although its holder ran throughout,
if the source rebooted for 40 s, or if it was paused while the trusted members restarted. The first trigger was a regression of [an attempt to end the wait for a dead source](trust-disk-awaited-dead-checkpoint-source.md).

**Cause.** After `trust-disk`, the others awaited a log without its store only if a member that was known to run could write its checkpoint.

**Fix.** They await an intact log for as long as its member runs. Only `trust-disk` on that member gives it up. Both of the tester's scripts then kept the checkout, in one run each.

**Cost.** If no member has the checkpoint, `trust-disk` on the other members alone no longer resumes the group.

**Test.** `TestTrustDiskAwaitsCheckpointOfSourceThatRestarts`, with both triggers.
