# A rollback to before a restore was not detected

Found by an independent tester of backups (a model): the cluster served restored orders without their charges.

**Cause.** Restored rows are in no tally.

**Fix.** A stream's opening compares the IDs of finished restores. After an accepted loss the side without the ID adopts it.
Adding the ID to the tallies was rejected, because the groups finish at different times. Cost: a few bytes per opening.

**Test.** `TestRollbackOfRestoredBackupIsDetected`.
`TestRandomDiskHistoriesAfterRestore` fails in 74 of its 150 seeds if the backup IDs are not compared, 73 times with a wrong answer.
