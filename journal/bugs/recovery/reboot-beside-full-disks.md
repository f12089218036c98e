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

## Entries that only full members have

An independent reviewer (a model) then saw the group wait under load, which was listed as `reboot-full-disks`. A member reported the entries in its memory, so if its disk had filled just before the power loss, only members that cannot win an election had the target.

**Fix.** After a stall of 1 s, a verified member that does not lead reports its synced entries, and those that it knows to be committed.
That had been rejected on paper, because it discards the last copy if the three rebooted disks are old. But a restart of that member's process discards the same entries and more, so every such run was possible already.
It reports its whole log if that is needed to cover a confirmed term, and always the entries with which it has caught up.

**Cost.** 16 bytes per unsynced append. No message changes.

**Test.** `TestLongestLogOnFullDiskBlocksRecovery` is the former expected failure.
