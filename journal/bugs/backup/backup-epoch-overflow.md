# One request could exhaust the backup epochs

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** after a `StartBackup` request with the epoch 2^64-1, every backup failed.
- **Cause:** a group accepted any higher epoch, and the next one overflowed.
- **Fix:** a request raises the epoch by at most 2^20, and `backup` repeats its request until each group has its epoch. Refusing large steps would have stranded the groups that are behind. A cluster that already stored the highest epoch is not repaired.
- **Test:** `TestBackupWorksAfterRequestWithHighestEpoch`.
- **Cost:** none.
