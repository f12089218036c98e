# The bytes of two minutes at 350,000 checkouts/s

**Problem.** Ten nodes on one disk miss a p99 of 50 ms in some runs of 120 s, when that disk enters its [slow state](../../decisions/storage/slow-disk.md). A checkout wrote about 1,180 bytes.

## Where they are

The standard workload for 120 s on a shared machine, with the data in memory, scaled to an eighth: 43,750/s, the accounts, the SKUs, the write buffers and the thresholds of merges. That gives the full rate's sequence of checkpoints and merges.
One run each, in bytes per checkout on all replicas. Both had a backlog for a while, because other jobs shared their four cores.

| Part | Before | With [chunks](../../decisions/performance/record-chunks.md) and slower index merges |
|---|--:|--:|
| Records | 172 | 152 |
| Charges | 94 | 66 |
| Events | 40 | 40 |
| Key index | 53 | 53 |
| Customer indexes | 75 | 75 |
| **Stored data** | **434** | **386** |
| Accounts and SKUs; their merges | 39; 16 | 39; 16 |
| Merges of the key index; of the customer indexes | 91; 53 | 65; 36 |
| **All sstables** | **632** | **541** |
| Intervals of 5 s above 700, of 22 | 6 | 3 |
| The log, [as measured before](../../decisions/storage/slow-disk.md#where-the-bytes-are): 3 to 5% is padding, and its zeros end within seconds | 480 | 480 |

Chunks save 48 bytes. The other 43 are no saving: a follower's index merges now run at 1.25 times the rate of writes instead of twice, so more of the second level falls after the run's end.
That lowers the rate of two overlapping levels from 512 to 320 bytes per checkout by calculation, and their reads too. It costs a follower about two more files per level. A new leader's running merges now speed up.

## Not built

| Idea | Bytes | Why not |
|---|--:|---|
| Overwrite the inputs of merges with later files | None, but up to 160 would not be new blocks | The slow state began after 8.6 GB in a plain test, and in clusters after 11.7 GB of files, of which 8.6 were net growth. So freed blocks seem to return to the host's reserve already. |
| Zstandard for records, charges and events | About 70 | Four times the encoding time, and ten times the decompression for a lookup |
| Zstandard for the log | About 160 | Those are overwrites, which the slow state does not slow. It would cost about 2 µs, on the leaders' and followers' busiest threads. |
| Events as differences of attempts | About 20 | An event's encoding would depend on the cluster version during apply. |
| Hashes of 48 and 40 bits in the indexes | About 70 with merges | Only for new clusters, since all replicas need the same keys |
| Merges or checkpoints that yield to the log | None | Built twice before, and neither held a higher rate. |

## What stands in the way

The stored data of such a run is now 16 GB, and the host's reserve about 8.6. So the slow state still comes, after about 63 s instead of 57 by calculation. Staying within the reserve would need 200 bytes per checkout, 40 per replica, and the index entries alone take 26.
Whether the lower rate holds 50 ms in that state was not measured here: the development machine's disk took 7.7 GB of new blocks, the first 6 at 1 GB/s, with a p99 under 3 ms for synced writes beside them, and others needed it.
