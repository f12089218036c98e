# After a resize, an incremental backup of an idle group repeated charges

- **Found by** an independent tester of the operator's tools (a model), without any fault.
- **Symptom:** after a resize, two backups with no write between them exited with 0. The second had 48 charges for 32 orders, `restore` refused it, and every later point reused its chunks. The documented move always takes such a backup.
- **Cause:** a payment group exports the attempts of each predecessor of an order group in turn. Without new attempts, the cursor to the next range equalled that range's end, so the range was skipped. The one after it then started at that cursor, and not at its own start.
- **Fix:** a range starts at the later of its start and the cursor. A run reuses no point whose checksums disagree, so the next backup is whole again. `salvage` turns an affected point into one that restores.
  [The checks before a point is added](restarted-backup-was-unrestorable.md) would have reported this one too.
- **Test:** `TestExportOfPredecessorsHasExactlyItsRangeOfAttempts`.
- **Cost:** one full copy after an affected point.
