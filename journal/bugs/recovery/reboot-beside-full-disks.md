# A rebooted majority waited while the other two members had full disks

**Found by** an independent tester of the fixes for old disks (a model).

**Symptom.** All five members replied, and three could write, but checkouts got 503 until a fourth had space.

**Cause.** Three other members must store a recovery's [disk epoch](../../decisions/recovery/disk-epochs.md), and only the log could store one.

**Fix.** A member needs the epoch only while it stays verified, because its own recovery learns it again. It stays verified only as long as its mark exists.
So a member whose log has stalled for 1 s writes the epochs beside the mark, and a proven start merges them. Its own epoch is left out: it could belong to a recovery whose start the log lacks.

**Rejected.** Counting an epoch in memory: after a restart of the two, they and an earlier disk elected a second leader in the test below.
Revoking their marks: a log with a revoked mark cannot start on a full disk.

**Test.** `TestRebootedMajorityRecoversBesideTwoFullDisks`.

**Cost.** A file of 56 bytes per group in the run directory, only in this case.

**Limit.** A member reports the entries that it holds in memory, since it may yet acknowledge them. If its disk filled within 5 s of the power loss, it can be the only holder
of the floor, and the group then waits until it has space or restarts. An independent reviewer (a model) observed that under load
(`TestLongestLogOnFullDiskBlocksRecoveryAsExpected`, expected to fail). Reporting only synced entries was rejected on paper: it would discard the last copy if the three rebooted disks are old.
