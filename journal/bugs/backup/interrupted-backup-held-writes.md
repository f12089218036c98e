# An interrupted `backup` held writes after it had exited

- **Found by** an independent tester of the fixes for backups and accepted losses (a model).
- **Symptom:** SIGINT during the pause, over paths with a delay of 2 s, stopped all writes for 9.7 s.
- **Cause:** `EndPause` used the cancelled context, and an error of `StartPause` skipped it. [The longer timeout for slow paths](backup-failed-over-slow-paths.md) made that visible.
- **Fix:** after any error the command sends `EndPause` to every group independently, with a context that only the pause's timeout ends. A short fixed timeout would not let a slow path reconnect.
- **Test:** `TestInterruptedBackupEndsPause`.
- **Cost:** if a group is unreachable, the exit waits for up to that timeout. A second signal exits at once. After that, SIGKILL or the failure of a group, writes still wait for the timeout.
