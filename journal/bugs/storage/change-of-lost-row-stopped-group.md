# A committed change of a lost row stopped its group (N155)

**Found by** an independent tester of the state store (a model), as the limit of [refusing lost rows](lost-row-stopped-group.md). An account went bad on all five replicas between its vote and its commit.
Every replica waited inside that entry, and all requests of the group got 503.

**Cause.** A replica can neither skip a committed change nor apply it without the row.

**Fix.** The replica keeps the change and continues. A checkpoint saves such changes in its manifest, as a file without contents that has one key range per row.
Reads, merges, dumps and peers already refuse a missing sstable's keys, so none can see the outdated value. The repair of that file has two sources:

- A peer that could apply the changes, by the ordinary rules for the index.
- The row's value before the first change, from an own file or a lagging peer, to which a pure function of the state machine applies the changes. An own file counts only if no repair can have given it later rows.

The replicas' logical states stay equal, because a row's value affects nothing else that an entry writes. A leader answers a deferred catalog write as unknown.
A deferred change ends a backup's saved rows and a resize's change log, either of which could keep the earlier value.

| Option | Why not |
|---|---|
| Mark the row as unknown, and drop the change | It needs no format. But two intact members that are down for a minute, or a passing I/O error on all five, would then lose the row for good. The outage had lost nothing. |
| Keep the changes in memory, without checkpoints | The buffer and the log grow for as long as the row is lost. |
| A marker value in the table | Every reader and the row cache would test each value, and a manifest would not show the damage. |
| A log command that skips the row | It follows the entry at which the replicas wait. |
| Always defer, without [later rows](unrepaired-holds.md) | While the leader can read a busy row, each checkpoint adds a file of changes before the previous one is repaired. So a follower defers only if no peer can read the row at any index. |

All of these were judged by reading.

**Found while building.** A repair can succeed between the deferral and the next checkpoint. The row then stayed hidden, but a read would have waited for a repair that only a checkpoint can start.
`IsRepairFailing` is therefore true until then.

**Tests.** `TestLostRowWithAcceptedChangeStopsOnlyItsOwnRequests` was an expected failure. `TestDeferredChangesGiveExactRowsOrErrors` compares three replicas with a model under random applies, checkpoints, repairs, restarts and snapshots.
`TestDeferredCommitHasResultOfOrdinaryOne` and `TestDeferredCatalogWriteHasResultOfOrdinaryOne` compare the two ways to apply a change.

**Cost.** A flag and the changes in the manifest, from cluster version 2. Files older than a file of changes are not merged until it is repaired. The group still pauses for about 3 s, until the repair has failed.

**Open.** The group waits as before at cluster version 1, beyond 4,096 rows or 16 MiB of changes, and for a row that a restore or a resize's import reads.
