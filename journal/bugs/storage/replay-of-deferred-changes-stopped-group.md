# The replay of deferred changes deadlocked its group, or took minutes

**Found by** an independent tester (a model) of [deferred changes](change-of-lost-row-stopped-group.md), before their release. Five replicas replayed purchases of accounts whose block was bad on all of them.

1. If a copy returned during the replay, every replica stayed inside one entry until a restart, although `status` showed them as healthy.
2. Otherwise each replica opened four TLS streams per purchase, one after another, while the group served nothing.

**Causes.**

1. A row with an unsaved deferred change needs a peer's checkpoint after that change. Peers that could read the earlier value answered `ErrCheckpointTooOld`, which forbade deferring. They all waited in the same way, inside an entry, where no checkpoint starts.
2. Nobody leads during a replay, and a failed fetch was remembered per row, for 2 s. Once a pass over the lost rows took longer, every change fetched.

**Fix.** Both change only when a follower defers. Deferring is exact at any time, and a leader always does it.

1. A row with unsaved changes waits for one retry, 2 s, and is then deferred again. Other rows need no timeout: they ask for an index of the replica's own files, and two replicas' checkpoints cannot each be older than the other.
2. The store remembers one failure for all rows, for 2 s. That can defer rows that a peer has, so it ends at three quarters of the limit of rows, which leaves the rest to lost ones.

| Option | Why not |
|---|---|
| Never wait for a row that is already deferred | A running leader's checkpoint would always be too old for a busy row, so a follower might never get it. |
| A peer reports its unsaved changes as damage | Two replicas that have deferred different rows still wait for each other. |
| Remember the failure per block | It needs a fetch per block in every interval, and a missing file has no blocks. |

These were judged by reading. The tests cannot use `testing/synctest`, because `offheap` has a global channel.

**Measured** with ten nodes on four busy cores, one run each: the time until an intact account is served, and the refused streams of all nodes.

| Purchases | Accounts | Before | After |
|---|---|---|---|
| 1,200 | 300 | 27.1 s, 25,547 streams | 2.3 s, 260 streams |
| 6,000 | 1,500 | | 7.8 s, 2,678 streams |

**Tests.** `TestDeferredRowDoesNotWaitForBlockedPeer` and `TestReplayOfLostRowsAsksPeersOncePerInterval` fail without the fix.
`TestDeferredRowWaitsForCheckpointOfRunningPeer` and `TestReplayFetchesEachRowNearDeferralLimit` cover its bounds.

**Cost.** None without damage, and no change of format or protocol. A follower may refuse a row that it could have fetched, until the next repair.

**Open.** 12,000 purchases of 3,000 accounts still stop the group, at the known limit of 4,096 rows: a checkpoint during the replay saved 2,950 of them, and their next changes count again.
Beyond 16 MiB of changes, the first deadlock remains possible, by reading.
