# `trust-disk` waited for a checkpoint whose only source had died

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [the fix for long transfers](trust-disk-dropped-log-during-transfer.md).

**Symptom.** One member had the longest log but no store, three were empty, and the fifth reported the only checkpoint and then died. A `trust-disk` loop on the empty ones elected no leader in 70 s.

**Cause.** A report never expires, so the dead member still counted as the source of a checkpoint.

**Fix.** After `trust-disk`, only the checkpoints of members that may be running count. A source that has been silent for 30 s is given up like any other member, and with it the log that needs its checkpoint.

**Tests.** `TestTrustDiskGivesUpDetachedLogOrSourceThatHasStopped`. `TestTrustDiskAwaitsCheckpointOfSourceThatRestarts` shows that 25 s of silence lose nothing.
