# A blocked group kept the shared log until the disks were full (N156)

**Found by** an independent tester of repairs (a model). One order group waited for a lost row while the others wrote. All five logs grew to the size of their disks, and every group of the set stopped.

**Cause.** Only a checkpoint releases a group's entries, and segments are released in order. A few entries of the blocked group kept every later segment.

**Fix.** A group whose checkpoint has not advanced for 1.5 checkpoint intervals rewrites its later entries at the log's end, by the record that already repairs a corrupt segment.
It does so after the node has appended 32 MiB and four times their size, one group at a time. In the tester's case the logs end at 193 MiB after 450 MB of writes, and the other groups serve.

**Rejected.** The metadata group's rewrite every 30 s writes for ever on an idle node, and its size is unbounded for a data group. Releasing segments out of order would end the rule that a gap means damage, and is a change of format.

**Wrong guess.** The first test ran on two replica sets, where the order and inventory groups share no log. It failed with the fix too, because it counted the group's own entries.

**Tests.** `TestBlockedGroupDoesNotKeepLogSegments` has 867 files without the fix and about 21 with it. 500 random seeds made 215 rewrites, and passed.

**Cost.** An addition per entry. A stalled group adds at most a quarter to the log's writes. No change of format.

**Open.** A detached or diverged replica is not rewritten: its earlier records can be the last copy of entries before a gap, or of another history, and a reset releases them.
Neither is a group with over 256 MiB after its checkpoint, since a rewrite is one frame. No fix was attempted. `TestDetachedLogKeepsSegmentsAsExpected` shows the first.
