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

**Second attempt.** A row that was written after the lost entries is current, whatever they wrote. Yet only the replicas that had the later file served it. A source now
names its damaged file's last index, and a failing repair asks for the writes after it. These answer lookups; the range stays incomplete, so scans are refused.
It costs a transfer of those rows in each attempt, every 5 s. Three ways to serve the older rows were rejected:

- *Taking them from the earlier file.* `TestRepairServesOnlyWritesAfterLostEntry` has two histories whose surviving files have the same rows, and in which one row has different values.
- *Comparing row counts.* If a peer's later file had as many rows as the missing one, the lost entries would have written no other key. But a repaired file can have rows from before
  its span, which no manifest records, and the counts differ as soon as one key was written only in the overlap.
- *Replaying the lost entries from a log segment that was not yet reused.* That needs the state machine's metadata as of the earlier checkpoint, which the next manifest replaced.

**Tests.** `TestReplicasThatLackAdjacentFilesRepairEachOther` fails without the fix, and `TestRepairServesOnlyWritesAfterLostEntry` without the second. `TestRepairsWithGapsBetweenSpansGiveExactState` compares repairs with a model.

**Cost.** Two atomic loads and an indirect call per written row; not measured.
