# One block that no replica had prevented the repair of the others

**Found by** an independent tester of the repair fixes (a model). With one block bad on all five replicas and another on each, accounts that four replicas
had intact got 503 for good. After a failover, a leader that inherited a prepare for such an account never applied another entry.

**Cause.** A repair rewrote the whole file or nothing, so it dropped the received rows at the first range that no member supplied. The second symptom was a regression of
[refusing lost rows](lost-row-stopped-group.md): the leader took over without the row, and then waited for that repair inside the commit.

**Fix.** Once the repair keeps failing, it continues after such a block, and saves the received rows as a new file with the same span, directly after the damaged one.
The rules for their log index are those of a whole repair. The damaged file stays until it can be rewritten.

Letting a leader take the row as of a later index, as followers do, was rejected: it would vote on that value, and log it for its followers.

**Tests.** `TestBlockThatNoReplicaHasDoesNotPreventRepairOfOthers`, `TestBadBlocksNextToLostOneAreRepaired` and `TestPartialRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint` fail without the fix.

**Cost.** One small file per newly fetched set of ranges, and one per restart. The format is unchanged.

**Limits.** Scans across a bad block, and a few lookups, stayed refused until [a second fix](scans-after-partial-repair.md).
