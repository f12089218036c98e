# `backup` overwrote the last copy of lost rows

Superseded by [Immutable backup points](../../decisions/backup/immutable-points.md).

- **Found by** an independent tester of backups (a model).
- **Symptom:** after the cluster returned to older disks, a backup into the usual directory deleted 1,000 accounts and SKUs that only that directory had.
- **Cause:** only the last outcome and the last charge were compared, and a bulk creation has neither.
- **Fix:** every row name of the previous backup must be in the new one. Counts alone would miss a loss followed by new rows, so they are used only for damaged chunks. [A lost `PATCH`](backup-overwrote-lost-patch.md) needs other evidence.
- **Test:** `TestBackupKeepsRowsThatTheClusterHasLost`.
- **Cost:** the changed chunks of rows are read again, with 8 bytes of memory per row.
