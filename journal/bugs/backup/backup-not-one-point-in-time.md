# A backup was not one point in time

- **Found by** an independent tester (a model).
- **Symptom:** a client withdrew from one customer and then deposited to another. The backup had the deposit without the withdrawal.
- **Cause:** the barrier ordered only what the groups told each other. One order group acknowledged writes after its boundary while another, or an inventory group, had not reached its own.
- **Fix:** the command starts a pause at the leaders of all order and inventory groups, and ends it once it has seen every barrier. From its barrier on, a paused coordinator votes as usual but proposes no decision. A paused inventory group takes no creation or patch. A pause has a timeout and ends with its leadership; the command then discards that barrier and starts another. So an unreachable group, the reason why [the first design](../../decisions/backup/backup.md) had no pause, delays the others only until the timeout.
- **Alternatives:** without synchronized clocks, a group cannot know that another has passed its barrier unless one of them waits for a message.
- **Tests:** `TestBackupHasNoWriteWithoutThoseAcknowledgedBeforeIt`; `TestPauseDelaysEveryKindOfWrite` and `TestInterruptedPauseEndsAndIsNotCompleted` (sim).
- **Cost:** writes wait for at most the 33 to 63 ms that the three steps took at 5,000 checkouts/s, or for the timeout after a failure. `backup` needs nodes of its own release.
- Over a slow path, writes got 503 until [a node ran the pause](distant-backup-failed-writes.md).
