# `trust-disk` waited for a checkpoint whose only source had died

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It followed from [the fix for long transfers](trust-disk-dropped-log-during-transfer.md).

**Symptom.** One member had the longest log but no store, three were empty, and the fifth reported the only checkpoint and then died. A `trust-disk` loop on the empty ones elected no leader in 70 s,
and `status` named no way out.

**Cause.** A report never expires, so the dead member still counted as the source of a checkpoint.

**Failed attempt.** Giving up a source after 30 s of silence, and with it the log that needs its checkpoint, [lost a running member's writes](trust-disk-dropped-log-of-silent-source.md). It was undone.

**Fix.** The wait stays, because no member can tell a dead source from one that reboots. `status` now asks for `trust-disk` on the member with that log, which ends the wait. The runbook's procedure, a call on every waiting member, includes that.

**Test.** `TestTrustDiskOnHolderGivesUpLogWhoseSourceHasStopped`.

**Cost.** The operator must make that call, which discards the member's log.
