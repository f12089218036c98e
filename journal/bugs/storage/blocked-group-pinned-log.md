# A blocked group kept the shared log until the disks were full (N156)

**Found by** an independent tester of repairs (a model). One order group waited for a lost row while the others wrote. All five logs grew to the size of their disks, and every group of the set stopped.

**Cause.** Only a checkpoint releases a group's entries, and segments are released in order. A few entries of the blocked group kept every later segment.

**Fix.** A group whose checkpoint has not advanced for 1.5 checkpoint intervals rewrites its later entries at the log's end, by the record that already repairs a corrupt segment.
It does so after the node has appended 32 MiB and four times their size, one group at a time. In the tester's case the logs end at 193 MiB after 450 MB of writes, and the other groups serve.

**Rejected.** The metadata group's rewrite every 30 s writes for ever on an idle node, and its size is unbounded for a data group. Releasing segments out of order would end the rule that a gap means damage, and is a change of format.

**Wrong guess.** The first test ran on two replica sets, where the order and inventory groups share no log. It failed with the fix too, because it counted the group's own entries.

**Tests.** `TestBlockedGroupDoesNotKeepLogSegments` has 867 files without the fix and about 21 with it. 500 random seeds made 215 rewrites, and passed.

**Cost.** An addition per entry. A stalled group adds at most a quarter to the log's writes. No change of format.

**Second fix.** At first a detached or diverged replica was not rewritten, because a reset releases its earlier records.

- A detached log is stored again exactly as the start found it, so the next start finds the same. After a gap, the files also have entries that no start returns. An unverified log therefore first saves its files, once per process.
  The first version asked for a damage flag instead, but a gap between segments sets none. Saving always was rejected: a long transfer to a busy node would copy its whole log.
- A diverged log that continues its store is rewritten like any other. It also does so without later entries, because only a running Raft node repeats the release of the earlier ones.

`TestDetachedLogDoesNotKeepLogSegments` was an expected failure. `TestDetachedLogIsRewrittenUnchanged` and `TestDivergedLogIsRewrittenIfItContinuesItsStore` check the records.

**Open.** A log with another entry than its store at the checkpoint is not rewritten. Each start keeps only the position of the first stored entry, so repeated rewrites would drop the entry that shows the difference.
Neither is a group with over 256 MiB after its checkpoint, since a rewrite is one frame. `TestLogOfAnotherHistoryThanItsStoreKeepsSegmentsAsExpected` shows the first.
