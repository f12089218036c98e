# A distant `backup` made writes fail

- **Found by** a developer (a model), as the cost of [completing a pause over slow paths](backup-failed-over-slow-paths.md).
- **Symptom:** with a delay of 2 s each way between the command and the nodes, deposits waited for 5 s and got 503.
- **Cause:** only the command could end [the pause](backup-not-one-point-in-time.md), so writes waited for its round trips, and its timeout grew to cover them.
- **Fix:** from the second attempt on, one request makes a node run the three steps, and only that node's duration extends the timeout. The command then repeats the steps, which are idempotent,
  to read the result. If the node has failed, that repetition runs the pause as before. The node sends no `EndPause` after a failure, because the command would take it for a completed pause.
- **Rejected:** delegating the first attempt too. It holds writes for at most 0.4 s, and near the nodes nothing had to change. No fix removes the pause: without synchronized clocks, a group must wait for a message about the others' barriers.
- **Measured** on real processes with that delay: the slowest of the deposits took 0.10 s, and none failed. Nine such backups, eight of them at 0.15 s, restored to a prefix of each client's deposits across four groups.
- **Tests:** `TestDistantBackupFailsNoWrite` replaces an expected failure. `TestSlowCommandDoesNotExtendPauseTimeout`, `TestNodeEndsPauseOnlyAfterAllBarriers`.
- **Cost:** one more round trip per retry. Writes still wait for a slow group, or for the command's path if the node fails in two attempts.
- **Open:** those writes can then get 503, which `TestDistantBackupWithFailedDelegationFailsWritesAsExpected` shows. Without the command's takeover, the backup would fail instead.
