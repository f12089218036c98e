# An idle group kept a restarted node from releasing its log

**Found by** an independent tester of recovery (a model). After a restart, a follower kept every segment until each of its groups had a new entry.

**Cause.** Only a new checkpoint released entries. Those below the checkpoint that the start found pinned the oldest segment, and segments are released in order.

**Fix.** Each group that takes part in Raft repeats its release 1 s after the start, and then every 10 s. That also covers entries that reach the log after their checkpoint.
It costs one local message per group and interval.

**Test.** `TestIdleGroupReleasesLogUpToInitialCheckpoint` fails without the fix.
