# Overdue holds never expired after a second restore

- **Found by** an independent tester of the operator's tools (a model), on real processes. 67b5aa4f has it too.
- **Symptom:** a cluster restored an empty backup, and then a real one with an overdue hold. The order leader changed before the expiry. The hold stayed `active`, and buyers got a false `out_of_stock`, while `status` and `audit` passed.
- **Cause:** the first restore logged that no active hold expires before its own time. That bound only rose, so later leaders scanned from it.
- **Fix:** the end of a restore clears the bound on every replica, and restarts the leader's scans. The start of a restore would be too early, since a scan in progress can still log a bound.
- **Test:** `TestOverdueHoldExpiresAfterRestoreThatFollowsEmptyOne` (sim); `second_restore_keeps_overdue_holds.py`.
- **Cost:** none. The bound only shortens scans, so it may differ between the replicas of two releases.
