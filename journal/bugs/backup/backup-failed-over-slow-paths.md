# `backup` failed if its path to every member was slow

- **Found by** a developer (a model), as the remainder of [the fix for one slow member](backup-pause-waited-for-slow-member.md).
- **Symptom:** with all nodes behind a delay of 2 s, ten pauses timed out and `backup` failed after 119 s.
- **Cause:** a pause spans two or three of the command's round trips, and a group ended it after at most 4 s.
- **Fix:** the command adds the shorter duration of its last two attempts to the timeout, and a group allows a minute. Raising only the group's limit would let the doubling reach it on fast paths too.
- **Tests:** `TestLongPauseIsCompleted` in the simulator, and `TestPauseCompletesIfAllMembersAreSlow`. The latter first passed without the fix; it now applies the group's limit and counts the attempts. `TestPauseTimeoutIsBoundedOverFastPaths` checks the limit of 4 s.
- **Cost:** over such a path, writes wait for those round trips once, or for the longer timeout if the command fails then. A pause that needs over a minute still fails.
