# A damaged format 1 manifest migrated as an empty store

**Found by** an independent tester of the operator's tools (a model). With one bad bit in a Pebble `MANIFEST`, the node logged `store migrated`, deleted
the sstables and reported nothing.

**Cause.** Pebble takes any invalid record for a torn last write, and opens the state before it. That can be an empty store or an earlier checkpoint.

**Fix.** A store with an unlisted sstable counts as damaged if its manifest has an invalid record or lists no sstable. It is then kept and reported.
Unlisted files alone prove nothing, since any kill during a flush or compaction leaves some. A manifest that is cut exactly after a later record names the file of that
record's checkpoint, which the first release deletes with the next one. Such a store is therefore kept too, as a cut after each record of a real store with three checkpoints showed.

**Test.** `TestFormat1StoreWithDamagedManifestLosesNoFile` flips a bit in, and cuts the manifest at, each offset. It fails without the fix.

**Cost.** A first-release node that stopped during its very first flush, or lost power inside a manifest write, reports `damaged_store` at the upgrade.
