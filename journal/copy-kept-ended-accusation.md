# A consistent copy made just after a rollback needed `trust-disk`

**Found by** an independent reviewer of the marks (a model).

**Symptom.** The latest disks returned after a reported rollback, and all ten were copied right after the first commit. The cluster refused that copy as `rolled_back` in 7 of 11 runs.

**Cause.** A participant logs that it has seen its coordinator's short logs, and removed that record only when the stream opened. Another order group could serve before that, so the copy had the record.

**Fix.** A matching comparison removes the record. The coordinator sends it only once it is reconciled, after which its logs no longer count as short.

**Test.** `TestCopyBeforeStreamsReopenAfterRollbackServes`.

**Cost.** One log command.

**Limit.** A coordinator's record of a participant's short logs still lasts until their stream opens. A copy from that interval, or from during the rollback, may need `trust-disk`.
