# An order group that failed during `trust-disk` recorded no loss of restored writes

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

- **Found by** an independent tester of the fixes for backups and accepted losses (a model).
- **Symptom:** payment disks returned to copies from before a restore, and one order replica set stalled and restarted during `trust-disk`. Its customers' restored authorizations paid again, and `audit` omitted their deposits.
- **Cause:** the only evidence was the participant's missing `BackupID`, which it adopts from the first stream that opens. Another order group's next leader then saw no difference.
- **Fix:** each opening says whether the `BackupID` was adopted. A restored order group that has no record of that loss then logs one.
- **Rejected:** reporting the match only after the loss is logged. That relies on the participant waiting for every order group, which only an unconfirmed one does.
- **Test:** `TestLossOfRestoredWritesIsRecordedAfterOrderGroupFailure` in the simulator.
- **Cost:** one more byte in the opening of a stream, within peer protocol 6.
