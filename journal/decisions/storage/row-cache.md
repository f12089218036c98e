# Row cache

**Problem.** With 30 million accounts, 80,000 checkouts/s overloaded ten nodes. The cache of 256 MiB held about 4 million rows at
64 bytes each, and a miss cost 33 µs on each of five replicas. The aim was 150,000/s within 2 GiB per node.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Cheaper Pebble reads | Of 21 µs per miss, 9 load the data block, 4 search blocks, 3 probe filters and 2 open files. 150,000/s allows about 5 µs. | No single part is large enough. |
| Parallel lookups | They hide latency, but 150,000 x 5 x 21 µs is still 16 cores. | Built later, for restarts; see below. |
| Only the leader reads, and logs the value | An estimated 3 cores. Followers must then know whether the row changed after the read. | Not built. |
| A keyed 90-bit fingerprint instead of the ID | An estimated 30 bytes per row for any ID. Equality would be probabilistic. | Not built. |
| **A compact exact cache of 1 GiB** | About 32 bytes per row for the benchmark's IDs. | Chosen. |

The record lost its 8-byte buffer location, 4 bytes of header, and the prefix that the ID shares with the first cached one. A slot has
4 bytes instead of 8, and the table grows 1.5-fold instead of doubling. 128 shards instead of 16 shorten each rehash.

## Result

30 million accounts and 1.2 million SKUs, 150,000/s batched directly after loading, on a shared 32-vCPU machine. Single runs, without errors:

| Version | p50 | p99 | Largest node |
|---|---|---|---|
| Before (an earlier measurement) | | 6.6-8.3 s, overloaded | 1.2 GiB |
| Compact cache, with an exact table of buffered rows | 22 ms | 99 ms | 1,916 MiB |
| With the later changes of [apply-cost.md](../../experiments/performance/apply-cost.md) | 24 ms | 50 ms | 1,927 MiB |
| The same without a profiler, followed by a clean audit | 22 ms | 36 ms | 2,005 MiB |

An alternating comparison gave no result: its time limit of 75 s per run was too short, since loading alone takes over a minute.

**The limit has moved, not gone.** It is at about 33 million such accounts per payment node, or 18 million UUIDs, by calculation. A checkout
whose account is not cached costs 26 µs per replica instead of 5. More accounts need more payment nodes. The 2 GiB are not enforced either:
a leader that retains four times its log for a follower needs more.

## Restarts and misses

**Problem.** With 18 million accounts whose IDs have over 64 bytes, and ten nodes on 8 cores, a restart of all nodes stopped commits for 13 to 20 s.
Repeated restarts stopped them for as long as they went on, and one node took over 15 s to exit. The requirement is 10 s.

**Causes,** from profiles, `vmstat` and the logs:

- The machine was short of CPU time, not waiting for the disk: I/O wait was 0 to 1% during the outage. The guess had been `O_DIRECT`
  reads. Only writes use it; reads go through the page cache.
- The preload took 60 to 72% of a payment node's CPU time for 17 s, and helps only once it is complete. The replay had the rest.
- The replay missed on nearly every row, one at a time, each through about 20 overlapping sstables. The system call was 13 to 30% of a miss;
  most of the rest was Pebble's block cache and iterators.
- The first checkpoint came 10 to 20 s after a start, so each earlier restart added its aborted and repeated prepares to the next replay.
- A leader that applied no entry for 1 s handed over to a follower in the same state, which did the same at once: one group had eight terms in 0.5 s.
  This is a symptom, and the handover is unchanged.
- The exit waited for the replica's driver to finish its whole mailbox. The guess had been the preload, which was already cancelled promptly.

### Options

All figures are from 8-vCPU virtual machines at 8,000 checkouts/s, as the longest wait of a checkout, on three machines. Each change is measured by removing it from the final version.

| Change | Without it | With it | Verdict |
|---|---|---|---|
| Read the misses of 128 KiB of entries with 16 goroutines | Cold: 14.5, 9.4, 15.0 s with one | 6.6, 7.1, 6.7 s | Chosen |
| `sstreader` instead of Pebble's iterator | Cold: 9.9, 9.4, 11.7 s | The same | Chosen |
| The preload pauses for a backlog, at most 5 s | Cold: 9.2, 8.2, 6.9 s | The same | Chosen |
| First checkpoint after 1 to 2 s | Three restarts: 6.3, 6.7, 6.5 s, growing with each | 5.7, 4.2, 5.5 s | Chosen |
| The preload appends records, and builds each shard's slots once | About 12 s of CPU time per node, extrapolated from a profile | About 6.5 s, before the shards were also preallocated | Chosen |
| An idle scheduling class for the preload | | | Not built: a descheduled thread would hold up the garbage collector and Pebble's locks. |
| An unbounded pause of the preload | | | Not built: a follower whose misses cannot keep up would never get its cache. |
| Memory-mapped sstables | | | Not built: their pages count as resident. |

The first version had everything except `sstreader`, on the guess that overlapping the reads would be enough. Its longest waits were 10.2 s cold and
14.9 s for three restarts, in single runs: concurrency saves no CPU time. The earlier verdict on cheaper reads, that no single part is large enough, was
right about the parts, but a reader without a block cache drops most of them together. It is only a fast path: Pebble repeats any read that it
fails, so retries and the handling of corruption are unchanged.

### Result

Each of three machines ran the old and the new version in turn. Requests time out after 20 s, or 10 s at 40,000/s.

| Run | Old | New |
|---|---|---|
| Three restarts 11 s apart, 520,000 checkouts: errors | 197,866; 132,739; 212,286 | 0; longest wait 5.7, 4.2, 5.5 s |
| One restart with an empty page cache: longest wait | 20.8, 20.6, 21.6 s, with 520, 430 and 6,833 errors | 6.6, 7.1, 6.7 s, without errors |
| Graceful restart of a zone, 3 s after the second restart of all nodes | 7.3, 9.8, 4.6 s | 0.9, 0.8, 0.8 s |
| 40,000/s for 25 s, about 40% uncached, from a partly cold page cache: committed of 1,000,000 | 795,701; 691,142; 784,116 | 966,937; 1,000,000; 1,000,000 |
| Largest node in these runs | 1,757 MiB | 1,739 MiB |
| `PaymentReplica/uncached`, CPU time | 22.2, 24.4, 25.3 µs | 12.7, 11.7, 12.3 µs |
| `BenchmarkApply`, cached: payment; inventory | 682, 590, 736; 670, 466, 349 ns | 877, 634, 711; 429, 422, 374 ns |

The cached figures are within their noise. Single runs: the sequence of faults that had timed out 214,787 requests now timed out none, with a longest wait of 6.3 s, a clean
history and a largest node of 1,875 MiB after loading. With 30 million short IDs at 30,000/s, one restart caused 750,762 errors before and none now.

**What remains.** In that last run the longest wait was still 13 s, because the preload took about 27 s beside the load. It is useless until complete,
and over half of its time is Pebble's merging iterator. Disks with a low limit of operations per second were not measured, and neither were more rows than the budget for filters and indexes covers.

### Check against Pebble's source

`sstreader` and `rowfiles.go` were compared with Pebble v2.1.7, and agree with its `Get` on sound files, virtual sstables included.

Both readers trusted the footer's version, which has no checksum before `Pebblev6`. Flipping each of the footer's 424 bits showed two failures: 2 to 3 drops
the first byte of each value without an error, and 4 to 5 makes `sstable.NewReader` panic at every start, before the store is marked as corrupt.

| Option | Verdict |
|---|---|
| A check in `sstreader` | Not enough: the fallback to Pebble, compactions and snapshots read the same footer. |
| `Pebblev6` | Not built: it changes the disk format, and its blocks are columnar. |
| The file system accepts only versions 2 and 4 | The first fix. A 2 that became exactly 4, or the reverse, still changed every value. |
| **The same, and the version must match the writer that the properties block names** | Chosen. That block has a checksum. It costs four small reads per open. Unreleased builds before 5237de6 wrote version 2 with Pebble's writer, so their tables count as corrupt. |
