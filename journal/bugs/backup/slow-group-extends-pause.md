# U42: one slow group extends a backup's pause in all groups

**Found by** testers (models), who saw pauses of 10 to 13 s before [earlier fixes](distant-backup-failed-writes.md). The remainder is from reading.

**Symptom.** If a group needs seconds for its barrier, the pause's timeout grows to cover that, and writes of the other groups get 503. After SIGKILL of the command, they wait for that timeout unless a node runs the pause.

**Open.** A point has every write that was acknowledged before another of its writes was sent. So no group may acknowledge a write after its barrier until the slowest has its own. Either those writes wait, or the backup fails.

| Option | Why not |
|---|---|
| A timeout below the 5 s of a request | Such a cluster then gets no backup, which was [an earlier bug](backup-failed-over-slow-paths.md). |
| The slow group's barrier first, and the pause only for the others | It would spare the others if only that group's commits are slow, but needs to know the slow group in each attempt, and nothing helps against two. Not built. |
| Delaying only the responses | The clients wait as long. |

**Test.** `TestSlowGroupExtendsPauseBeyondRequestTimeoutAsExpected`.
