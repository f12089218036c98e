# `audit --shard` exited 0 after it had found a mismatch

- **Found by** a model, following a tester's lead that a shard can exit 0 without checking anything.
- **Symptom:** a shard with a negative stock printed `invalid_row` and exited 0.
- **Cause:** the verdict was left to `audit-merge`.
- **Fix:** a shard fails if its own report has a mismatch. The lead itself is no bug: a shard beyond the number of groups has nothing to scan, and `audit-merge` requires every shard once, which covers every group.
- **Test:** `TestAuditCatchesPlantedMismatches`.
- **Cost:** none.
