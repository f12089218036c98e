# A slow path to one node made `backup` hold all writes

- **Found by** an independent tester of the operator's tools (a model), who tried to break [the backup's pause](backup-not-one-point-in-time.md).
- **Symptom:** with one node's responses delayed by 2 s, all ten pauses timed out. Writes waited for 13 s in all, and `backup` failed.
- **Cause:** the command left a member only after an error.
- **Fix:** before each pause it asks all five members of each group, and uses the one that answers first. Changing the member after a failed pause would still have held the writes once.
- **Test:** `TestPauseDoesNotWaitForSlowMember`.
- **Cost:** five more requests per group.
- A slow path to every member needed [another fix](backup-failed-over-slow-paths.md).
