# Immutable backup points

This replaces the detection of rollbacks in [backup-overwrote-lost-rows](../../bugs/backup/backup-overwrote-lost-rows.md),
[backup-overwrote-lost-patch](../../bugs/backup/backup-overwrote-lost-patch.md) and
[backup-overwrote-lost-deposit](../../bugs/backup/backup-overwrote-lost-deposit.md).

**Problem.** A repeated backup replaced the directory's only manifest. If the cluster had been rolled back, that manifest was the last
copy of the lost writes, so the command had to detect every rollback. Three checks had accumulated (the last record, a comparison of rows,
a position in each participant's log), and two cases still passed them: a manifest without positions, and a position older than 4,096 elections.

**Decision.** A run adds a manifest, and only `prune-backups` removes one. A missed rollback can then no longer destroy anything, and a
doubt costs only a full copy.

## Which point is the default

| Option | Result |
|---|---|
| The newest | After a rollback, it silently lacks the writes that the older point has. A clock that was set back also changes it. |
| The one with most items | A lost patch changes no count. |
| Compare contents | A row's later write looks like the loss of an earlier one. This was the deleted comparison of rows. |
| **The one that provably includes all others, or a refusal** | The operator decides once, with `--point` or by pruning one side. |

The proof is each group's `HistoryPoint`, and an unknown answer counts as no. `History.ContainsPoint` answers yes for a point before its chain,
which suits rollback reports but was the cause of the 4,096-election case; `ProvesPoint` is the strict form. A manifest lists all points that it includes,
not only its parent, because pruning a middle point would otherwise make its ancestor look divergent.

The price is a false refusal: a cluster that returns to a copy from just before a backup has lost only idle log entries. Points with equal chunks count as included, which covers that if nothing was written since.

A version-1 point has no position, so every directory of the second release needed `--point`. It is now compared by contents: its items must be a subsequence of the new point's, and each row's total must have changed by exactly the new transfers.
A SKU with other attributes still diverges. Its version is random, and the stored barrier does not say which backup set it, so nothing tells a later patch from a lost one.

## Continuing a point

The old continuation looked for the last record. That does not prove the earlier ones, since attempts are logged out of order. A point now stores each
order group's boundary, and the next run continues there only if **all** groups prove their positions.

- A wrong guess: that the boundary alone suffices. A backup of an empty cluster has a boundary, and a later restore inserts attempts before it. An empty part
  is therefore copied from the start (`TestBackupAfterRestoreCopiesRestoredItems`).
- A part with a damaged file is copied again with the previous point's chunk sizes. Equal items then give the same files, which repairs the earlier points
  too. Content-defined boundaries would do that as well, but every run would rewrite each part's last chunk.
- New files are in `points/` and `chunks/`, because an earlier release deletes every chunk at the top level that its manifest does not list.
  Its commands are also refused by the nodes now, since they would misread the groups' states.
- A restore is identified by a hash of the chunks, so a repeated backup of unchanged data still continues an interrupted restore.

Tests: `TestBackupKeepsWritesThatTheClusterHasLost`, which fails if the proof is skipped, and `TestLostPointIsNeverProven`.
