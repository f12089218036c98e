# N119, N120, U33: state was copied or destroyed without proof of its history

**Found by** an independent tester (a model), on real processes. The further paths below are from its reading.

**Symptoms.** Each needed disks of two histories and a damaged store, and `audit` passed.

- A latest disk repaired a bad block from members on old disks. They had no write in that span, so the block was dropped as empty, with acknowledged deposits and accounts (N119).
- A disk of a given-up history supplied another member's repair just after its start, before it knew that it had diverged (N119).
- A rolled-back member sent its checkpoint to a latest disk without a store, which reset the only log with 20 acknowledged orders (N120).

**Cause.** Only Raft's appends were compared by history ID. A repair compared indexes, and relied on its source's verdict about itself.
A snapshot was compared only if it reached the receiver's commit index, and a detached log's entries took no part in any comparison.

**Fix.** `Replica.compareHistory` compares a point with the applied or logged entry at its index, also in a detached log. All transfers use it (`statetransfer.go`).

| Path | Rule |
|---|---|
| Rows of a repair, and later rows | The source names its entry at or after the rows' index, and the receiver must have it. Before cluster version 2, both sides instead need a leader or the other's committed point from a trailer, and no conflict (`CheckMember`). |
| A snapshot or checkpoint | It must agree with the receiver's committed entries, wherever it ends. Only a leader's may replace uncommitted entries of an attached log. |
| A snapshot that a member pulls | Both sides must pass `CheckMember` too. |
| A checkpoint for a detached log | The request names the log's end, at every cluster version. A source that would refuse that log a fence sends none. For a request of 67b5aa4f, which names none, a source with a proven loss presumes the longest log: a second tester (a model) showed N120 there, in 3 of 3 runs. |
| A log that a leader calls obsolete | With a committed entry beyond the leader's log, it stays and reports `diverged_history`. Otherwise its files are saved first. |
| A log with another entry at the store's checkpoint | It is reset only if that entry is uncommitted, now also for another ID in the same term. |

A diverged replica with a detached log also lowered its stored commit index, which was its evidence. It now stays detached.

New seeds of `TestRandomDiskHistories` showed one more path (seed 2100001175). A deposed leader installed a snapshot, released its log up to there, and lost power before the log's reset.
Its stale entries then seemed to follow the snapshot, and it was excluded as diverged. A log that does not continue the checkpoint is now released only after its reset is durable.

**U33.** A peer's position counted as present if it preceded the last 4,096 leaderships. The chain now keeps every leadership since the last term in which all peers matched, and 2,048 before it.
A peer with an older position has itself returned to older disks, which this group's position of it shows. Counting such a position as missing would have stopped a group whose peer was down for that many elections.

| Rejected | Why |
|---|---|
| Storing the verdict "diverged" | A disk that has never met the other history has none. It would also disable a latest disk that has met old ones. |
| Only the points in the members' trailers, in every version | They precede the stream, so a disk that is swapped in between is noticed only with its first message. |
| Naming the log's end only from version 2 on | The first fix did, because the fields change a released message. N120 then remained for a source that had yet to learn of its rollback. See below. |
| Presuming the longest log in every unconfirmed group | Built. A third tester (a model) hung a group with it in 3 of 3 runs: after a power failure, two members without stores waited for the confirmation, which needed their votes once a third had died. Seed 138 of the topology simulation hung the metadata group in the same way, and passes without it. |
| Requiring a leader on both sides | The first version did, before cluster version 2 and for pulled snapshots. An independent reviewer (a model) hung a group with it: three members without stores needed the checkpoint of one with a bad block, whose repair needed their votes. |

**The log's end at version 1.** A released message is frozen so that 67b5aa4f can run beside this build, and these fields do not prevent that. It finds the trailer from the payload's end, reads six fields and ignores the rest.
`TestPreviousReleaseExchangesCheckpoints` shows it with that binary, as the source and as the requester. The released golden value is unchanged: it is the request of a log whose last point is unknown, and the golden test still answers it.
A separate message was rejected on paper: it could be lost or arrive after the request, and 67b5aa4f would have to ignore it just the same.
`TestUnconfirmedOldDisksReplaceNoDetachedEntriesBeforeUpgradeEnds` failed before. `unfinalized_checkpoint_erases_log.py` proved nothing at first: it waits for `rolled_back`, so it also passed without this fix.
With `--unconfirmed`, it lost the order in 2 of 2 runs at 4b6847b0, and in 0 of 2 with the fix.

**Cost.** One frame of about 20 bytes per repair request, and three fields in a checkpoint request.
A detached member that runs 67b5aa4f gets no checkpoint while its set has a proven loss. N120 remains only if the source or that member still runs 67b5aa4f.
A given-up disk with a detached log must now be erased, like any other.

**Tests.** `TestRepairRefusesRowsOfAnotherHistory` and `TestLaterRowOfAnotherHistoryIsRefused` in `store`, and those of `replication/statetransfer_test.go`, one for each rule.
