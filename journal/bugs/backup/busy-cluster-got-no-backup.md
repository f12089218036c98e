# U43: a large, busy cluster could get no backup

**Found by** a reviewer (a model), by reading.

**Symptom.** `backup` started again if a million rows of a group had changed, or ten minutes had passed, before it had read them. Each of its ten attempts then failed in the same way.

**Cause.** Both limits were meant for a command that has died, but a participant could not tell whether it had.

**Fix.** The command renews a lease of 20 s at every participant, also at those that wait for their turn. A leader applies the limits only after its lease has ended. The renewal is a `GetState` with the epoch, so no message changes.

**Rejected.** Higher limits only move the trigger. Renewing by the export's own pages misses the groups that wait, since 16 parts are copied at a time. A snapshot of the store would need no memory, but commits from before the boundaries still change the saved rows.

**Cost.** A leader's saved rows are bounded only by its number of rows while a backup runs. Followers keep the limits, so a leader change beyond them still restarts the backup.

**Tests.** `TestRenewedBackupOutlastsLifetimeOfSavedRows`, `TestOnlyLeaderWithLeaseExceedsSavedRowLimit` and `TestSlowExportRenewsLeaseOfParticipant`.
