# Snapshots of large stores

**Problem**, found by reading. A leader keeps at most four times its retained log for a follower that receives a snapshot:
192 MiB for one of four groups. At 200 MiB/s, a store of several GiB under heavy load takes longer to send than that log lasts.
The follower then needs another complete snapshot, without end.

| Option | Verdict |
|---|---|
| Keep the log until the transfer ends | Memory grows with the store's size times the load, on a leader that may have 2 GiB. Not built. |
| Serve old entries from the write-ahead log | The Host must never wait for a disk, so it needs an asynchronous read path in Raft's storage. Not built. |
| Slow the clients | It trades the group's availability for one replica. Not built. |
| **Repeat the transfer without the sstables that the receiver has** | Chosen. It changes only the store, and neither Raft nor the log. |

Most bytes are sequential tables, which are never rewritten, so each round is far shorter than the previous one while the store
writes more slowly than the link carries. The log then only has to cover one checkpoint and a last round of at most 64 MiB.

In `TestLongSnapshotTransferEndsWithRecentCheckpoint`, 55 to 68 checkpoints exist when the transfer ends. The snapshot is at most
one checkpoint old (ten runs). A single round would deliver the first.

**Wrong guess.** The first version also stopped at a round that was no shorter than the previous one. One compaction causes that, and
in an earlier form of the test the snapshot was then 31 of 115 checkpoints old. A limit of 16 rounds replaced the rule.

Not measured: a transfer of several GiB between real nodes under load.
