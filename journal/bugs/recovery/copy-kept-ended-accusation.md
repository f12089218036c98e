# A consistent copy made just after a rollback needed `trust-disk`

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent reviewer of the marks (a model).

**Symptom.** The latest disks returned after a reported rollback, and all ten were copied right after the first commit. The cluster refused that copy as `rolled_back` in 7 of 11 runs.

**Cause.** A participant logs that it has seen its coordinator's short logs, and removes that record only when the stream opens. Another order group could serve before that, so the copy had the record.

**Failed attempt.** A matching comparison removed the record. That [lost a write](reported-rollback-was-forgotten.md), and was undone.

**Open.** A copy from before the streams open, or from during the rollback, may need `trust-disk`. Logging the matched leadership in the command that removes the record is untried.

**Test.** `TestCopyBeforeStreamsReopenIsRefusedAsExpected`.
