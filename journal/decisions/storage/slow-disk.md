# Background writes on a slow disk

**Problem.** Ten nodes share one virtual disk, which has [a slow state](../../experiments/performance/orders-168-million.md#the-stalls-are-the-disks). Peaks stalled in it for seconds, with 26 to 46 requests in flight.

## The slow state is that of new blocks

One writer of 4 MiB with `O_DIRECT` and `O_DSYNC`, on a fresh 32-core machine, measured the other three kinds after each new GiB:

| MB/s | New blocks | Overwritten | Allocated again after a discard | Read |
|---|--:|--:|--:|--:|
| The first 7 GiB | 1,900 to 2,600 | 2,100 to 2,900 | 2,000 to 2,500 | 2,100 to 2,800 |
| From the ninth | 520 to 570 | 2,200 to 2,900, and once 283 | 400 to 2,700 | 2,200 to 3,200 |

So the host probably backs the blocks, and is slow at that once some reserve is used up. Each run at 480,000/s met that state after about 40 s, or 11 GB of new files.

## Where the bytes are

Per checkout on all replicas, over 64 s at 480,000/s. Files were counted as they were written, and the rest is the processes' total minus those.

| Part | Bytes | Least within the formats |
|---|--:|---|
| Log, manifests and the file system's metadata | 480 | About 430. Padding was 3 to 5% of the log. It overwrites 4 to 11 segments per node, so its zeros end within seconds. |
| Records 174, events 40, charges 95, index entries 138 | 447 | The same: this is the stored data, and needs new blocks. |
| Accounts and SKUs, with their merges | 58 | 42 |
| Merges of indexes | 107 | None during a peak |
| Total | 1,092 | About 920 |

The disk also read 120 to 240 MB/s, for merges and verification. **No encoding halves this,** and the stored data alone is 215 MB/s of new blocks at that rate.

| Option | Result |
|---|---|
| **Compress the blocks of accounts and SKUs** | 21.6 to 8.2 and 46 to 13 bytes per row, for 67 and 101 ns. By those ratios it saves 100 bytes per checkout. The generator's accounts start with equal balances, so real ones gain less. |
| S2's better encoder | 3 to 6% of the records and 7 to 10% of the log, for 1.6 and 3 times the CPU time, the latter on the leader. Rejected. |
| Zstandard for the log | A third less, but a new format |
| Reuse the inputs of merges instead of discarding them | It could turn at most 160 of 610 new bytes into overwrites. Not built. |
| A low I/O priority | Only some schedulers have one. Not tried. |
| Merges that back off | Tried before, without a gain |
| One transfer per node, with priorities and larger late buffers | Built (b7c2bca4) and removed (fa3546f9); see below. |

## One transfer at a time

The reasoning was that on a disk that serves in order, a log write waits for the bytes in flight. Forty tasks with 512 KiB are 50 ms at 400 MB/s, and ten nodes with 128 KiB are 3 ms. The log then takes what it needs, since its batches grow.
Checkpoints go before merges, and on a slow disk merges pause, so that they also yield to other nodes' checkpoints. A deferred merge does not catch up afterwards, which would be the next burst.
A late buffer may reach three times its size instead of 1.5, which is 4 s more at that rate. Before that bound a task leaves the queue.

Alternating runs of 64 s at 480,000/s on a quiet 32-core machine, unaudited, all with the compressed rows:

| | p50/p99/longest, ms | Errors | Seconds over 50; 150 ms | CPU, µs | Steal, % |
|---|---|--:|---|--:|--:|
| With | 32/672/917 | 0 | 42; 16 | 37.4 | 9.0 |
| Without | 21/680/4,832 | 0 | 16; 11 | 36.9 | 1.9 |
| With | 25/475/1,474 | 0 | 29; 8 | 36.3 | 0.6 |
| Without | 20/983/3,095 | 129,117 | 13; 8 | 36.3 | 1.5 |

The longest wait falls to a third, but the slow state lasts 24 s instead of 12, as if it ended after a number of bytes. This rate is not sustained either way.

Six alternating runs of 40 s at 380,000/s each followed a write of 9 GiB, to meet the slow state early. One of each kind did not. All had no errors, and at most 0.6% steal time.

| | p99/longest, ms | Seconds over 50 ms |
|---|---|---|
| With | 32/58; 73/181; 344/1,020 | 0; 11; 20 |
| Without | 164/297; 121/214; 32/75 | 10; 16; 0 |

**Removed.** It held no rate that was not held before, and its waits of 1.0 and 1.5 s, each about 10 s into the slow state, are unexplained; buffers at their bound are a guess.
Late buffers could also take 336 MiB more, and a restart replay six of them. The calculation promised log writes of 3 ms, so the model of a queue in order is probably wrong for this disk: its host may pause all requests while it allocates.

## What stands in the way

At 380,000/s the p99 is 32 ms while the disk is fast. In its slow state, which lasted 12 to 24 s, the worst seconds have 60 to 270 ms, although the disk still takes all 400 MB/s.
Three quarters of the new blocks are the stored data. Avoiding them needs files that were written once before the peak, about 26 GB for two minutes at 480,000/s, or a disk for each node. Neither was measured.

Not examined: whether offsetting the replicas' merges in time would help, and the reads of the event loops in the retail mix. One run of that mix, 20 s at 200,000/s with the queue, had a p99 of 44 ms,
and its slowest checkouts were mostly in the order leader's queues, checks and witnesses, not in the log.

## A stall of 2 s

One had shed requests. At 15,000/s with the data in memory, six stalls of all logs, or of one database's, shed nothing. On a disk that others saturated, one of three shed 37,645, with waits of 1.5 s before it and 4.9 s in all.
So it was an outage by the leaders' limit of 2.5 s, which counts the backlog too. The manual now says so.
