# An accepted loss in a backup hid a later one

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

- **Found by** an independent tester of the fixes for backups and accepted losses (a model).
- **Symptom:** two successive restored clusters each lost their payment data and ran `trust-disk`. In the second, restored authorizations paid again, and `audit` omitted the lost deposits.
- **Cause:** the check for an already recorded loss ignores `To`. Both losses had a zero `From` and equal counts, so the one from the backup matched, and its lower `To` bounded the search.
- **Fix:** the check skips the losses that a backup carried.
- **Test:** `TestLossOfRestoredWritesIsDistinctFromLossInBackup` in the simulator.
- **Cost:** none.
