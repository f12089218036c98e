# Replicas that lacked adjacent sstables could not repair each other

**Found by** an independent tester of the state store (a model). Three replicas lacked one checkpoint's file and two the previous one's. None repaired,
although each row was intact somewhere.

**Cause.** A source reads all its files whose log span overlaps the damaged one's. A span covered all entries between two checkpoints, also those
without a write, and replicas checkpoint at different indexes. So each source needed its own missing file.

**Fix.** A span now runs from its table's first write to its last. The format is unchanged. Skipping the source's damaged file would have been wrong,
because it may hold a newer value. Files that an earlier release wrote keep their wide spans.

**What no repair can do.** A model reviewer added steady writes, and the replicas stayed unrepaired. The writes of the entries in the overlap were then in a missing
file on every replica, and the log had been released. Nothing records which keys they had, so an older value of any key in the files' range may be stale.
Refusing those keys is the only right answer.

**Tests.** `TestReplicasThatLackAdjacentFilesRepairEachOther` fails without the fix. `TestRepairsWithGapsBetweenSpansGiveExactState` compares repairs with a model.

**Cost.** Two atomic loads and an indirect call per written row; not measured.
