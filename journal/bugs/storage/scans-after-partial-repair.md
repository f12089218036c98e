# A partial repair served lookups, but no list

**Found by** the developer of [the partial repair](lost-block-prevented-repair.md) (a model), as its limit. With one block bad on all five replicas, a list across
any other bad block got 503. So did lookups in a damaged index, in the rest of a missing file or of a block that overlapped the lost keys, and after a file's 16th failed range.
An independent tester of the recovery fixes (a model) also found the missing file: a leader without it refused all its rows.

**Cause.** The fetched rows hid the damaged file's, but nothing recorded that they were all the rows of their ranges, so a scan still had to read the bad block.
And the replica guessed from its own blocks where its sources' damage ended.

**Fix.** The change that adds the fetched rows also records their complete ranges, and reads skip those ranges of the damaged file. A source names the
last key that it cannot read, and the repair continues there. Later attempts ask first for what is still missing.

No read can be stale or incomplete: for a recorded range, the new file has exactly the rows that a whole repair would write, and merges keep every key.
The ranges stay in memory. Saving them would have saved 3 s after a restart, for a new manifest format.

**Rejected.** The final rewrite could omit the rows that earlier attempts fetched. But their file may have rows of later entries and not be durable yet, so a crash could lose them.

**Wrong guess.** An index scan first opened all ranges with its hash at once, which refused the last key before a lost block.

**Tests.** `TestListCrossesBadBlocksBeforeOneThatNoReplicaHas`, `TestScanCrossesPartiallyRepairedBlocks` and `TestIndexIsRepairedPartially` fail without the fix.
`TestPartialRepairsGiveExactRowsOrErrors` compares every lookup and scan of randomly damaged replicas with a model.

**Cost.** One new frame in the repair stream. A scan makes an indirect call per file, and an index scan one more per row; not measured.
While a missing file cannot be completed, each restart fetches its other rows again.
