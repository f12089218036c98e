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

## Pacing by round trips

A replaced machine once made checkouts wait 1.3 s, and the snapshots were blamed. The logs do not support that: the transfers ran at 56 MB/s, against
over 130 MB/s in two replacements without a wait. The one leader that fell silent had sent a snapshot of only 10 MB, but also 62,000 log entries of
another group, without the later [pacing of catch-up](../replication/failover.md). Snapshots do have that effect on a slow link:

| Ten nodes in network namespaces, 15,000 checkouts/s, a follower's disk erased | Longest wait at other nodes | p99 of the run | Longest transfer |
|---|---|---|---|
| 1 Gbit/s per node, a fixed 200 MiB/s per stream, three times | 30 to 43 ms | 17 ms | 3.2 s |
| 300 Mbit/s, the same, twice | 189 and 544 ms | 168 ms | 9.8 s |
| 300 Mbit/s, paced by round trips, twice | 53 and 63 ms | 29 ms | 11.0 s |

The links had queues of 4 MiB, and TCP used BBR. A loss-based congestion control fills queues further, and was not measured.

| Option | Verdict |
|---|---|
| A lower fixed rate | It is too high for some links, and makes every large store slow. Not built. |
| A small send buffer | It bounds the queue, but allows only 6 MB/s at a round trip of 70 ms. Not built. |
| **Slow down by a quarter whenever TCP's round trip exceeds 1.5 times its minimum plus 3 ms** | Chosen. The lower limit grows each minute, so that a transfer on a congested path still overtakes the store's writes. |

An independent check found that the first version could stay at its lower limit on an idle path: six streams ran at 4 to 6 MB/s beside others that took a second.
At 4 MiB/s, records are 3.9 ms apart, and the receiver's delayed acknowledgement waited for the next one, which looked like a queue. The receiver now acknowledges after each read.
On separate machines a replacement had taken 30 s to catch up, and streams ran at 4 to 43 MB/s; with the change they ran at 20 to 47 MB/s. At 300 Mbit/s the longest waits stayed at 53 and 65 ms.
