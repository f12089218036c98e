# `status` blamed a missing manifest for a store that was not migrated

**Found by** a model that checked what `status` says when all five first-release stores have a bad block at the upgrade.

**Cause.** Such a store opens without a manifest, and the problem named the missing `MANIFEST-B`, a file that it never had.

**Fix.** The problem names the old store, and says that it was not migrated.

**Test.** `TestDamagedFormat1StoreIsKeptAndNotMigrated` checks the text, and fails without the fix.

**Cost.** None.
