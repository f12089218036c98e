# One abandoned disk overwrote four current ones

Found by an independent tester of recovery (a model): a disk of an abandoned history was elected and sent snapshots.

**Cause.** Histories were compared only where logs overlapped, or after entries had been acknowledged.

**Fix.** Checkpoints keep the chain of history IDs, and every message between members carries a committed point. A first version computed the ID of an append before its predecessor was in the log, and stopped healthy followers. Cost: new checkpoint metadata, and an operator must now erase an abandoned disk, which a later snapshot used to overwrite.

**Test.** `TestAbandonedDiskWithoutOverlapOverwritesNothing`.
