# Replicas that lacked adjacent sstables could not repair each other

**Found by** an independent tester of the state store (a model). Three replicas lacked one checkpoint's file and two the previous one's. None repaired,
although each row was intact somewhere.

**Cause.** A source reads all its files whose log span overlaps the damaged one's. A span covered all entries between two checkpoints, also those
without a write, and replicas checkpoint at different indexes. So each source needed its own missing file.

**Fix.** A span now runs from its table's first write to its last. The format is unchanged. Skipping the source's damaged file would have been wrong,
because it may hold a newer value. Files that an earlier release wrote keep their wide spans. If writes do fall into the overlap, and no member has
all the files that a request needs, the repair still waits.

**Tests.** `TestReplicasThatLackAdjacentFilesRepairEachOther` fails without the fix. `TestRepairsWithGapsBetweenSpansGiveExactState` compares repairs with a model.

**Cost.** Two atomic loads and an indirect call per written row; not measured.
