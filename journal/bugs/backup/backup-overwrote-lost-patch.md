# `backup` overwrote the last copy of a lost `PATCH`

Superseded by [Immutable backup points](../../decisions/backup/immutable-points.md).

- **Found by** an independent tester of the operator's tools (a model), who tried to break [the fix for lost rows](backup-overwrote-lost-rows.md).
- **Symptom:** after all nodes returned to a copy that lacked only a patch, the next backup replaced the price 99 by 1.
- **Cause:** a SKU's versions are random, so an old one looks like a later one.
- **Fix:** the manifest has the epoch of its barrier, which every inventory group logs after all patches in the backup. A group with a lower epoch was rolled back, and the command refuses before it starts another barrier.
- **Test:** `TestBackupKeepsPatchThatTheClusterHasLost`.
- **Cost:** such a rollback needs a new directory even if it lost nothing.
- **Replaced** by [history points](backup-overwrote-lost-deposit.md), because later barriers raise the epoch again.
