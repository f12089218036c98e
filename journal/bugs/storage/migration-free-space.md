# The migration ran out of the documented free space

**Found by** an independent tester of the operator's tools (a model). With 1.05 times the size of `state/` free, 13 migrations were started for 3 stores.

**Cause.** Merges of the new store hold a third copy of their rows. Each compared only its own size with the free space, and ignored other merges and the rows
that were still to be converted. The checkpoint that then met ENOSPC abandoned all migrations.

**Fix.** Each running migration reserves the size of its old store, and each merge the size of its inputs. A merge starts only if all reservations fit.
That also keeps the concurrent merges of a running node from filling its disk together. Never merging during a migration would have left
many files per lookup even where space is ample.

**Test.** `TestMigrationDoesNotMergeInSpaceThatItNeeds` failed in 10 of 10 runs without the fix.

**Cost.** With little free space, the merges run after the start instead.
