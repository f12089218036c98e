# Storage format version 2

## Problem

Compacting one small Pebble key per index entry grew from nothing to about 20 µs per checkout over all replicas in a 200 s run. Checkpoints ran in
bursts. Cold reads, checkpoints and snapshot installations blocked a replica, which an event loop cannot allow. One bad block discarded a whole
store; [store-repair.md](store-repair.md) has that part.

## Options

| Option | Verdict |
|---|---|
| Packed index runs as 4 KiB values inside Pebble (the prototype: 0.93 µs per order) | Pebble would only hold files that own code writes, merges and filters. It cannot say "not in memory", and cannot replace a damaged block. |
| Own immutable files for all tables | Chosen. Version 1 already had its own sstable writer, reader, buffers and filter, plus workarounds for ingestion, pacing, full disks and footers. Pebble remains as the reader of version 1, and its `vfs` for crash tests. |
| Followers append account deltas | Not built. Repair needs values that hide older ones, and a delta does not. |
| Mapped filters | Rejected. A fault blocks the loop, and a page that is read again is not verified: one flipped filter bit would charge a retry twice. Each 64-byte line has a checksum instead, so a filter beyond the budget costs one small read. |
| A block cache | Not built. `preadv2(RWF_NOWAIT)` makes the page cache one: a 2 KiB block takes 1.5 µs, and a miss is reported at once. |
| Background threads with a lower priority | Not built. A descheduled Go thread delays every stop of the collector. Tasks are paced instead. |
| The slot in index hashes; the origin group in keys | Dropped, because backup and restore became logical and derive the indexes again. |

Reads use one call, `StartRead`, that first runs inline and is abandoned by a panic when it needs the disk or gets long. Returning "not in memory"
from each `Get` would have put that case into every state machine. A view of a write buffer is only a length, since buffers only append.

## Measurements

All are single runs on a 32-vCPU virtual machine whose load average was 25 to 250. CPU times are indicative, and elapsed times decide nothing.
Steal time was not recorded.

RESULTS

## Steps, failures and wrong guesses

- The floor of the pacing rate was first 400,000 rows/s. At 20,000 checkouts/s on two cores, that made a checkpoint a burst of under a second
  on five replicas. It is now 50,000. Account files also went through the page cache on every replica, for fast restarts; a first touch of a page costs
  10 µs in these machines, so only tables over 64 MiB do now. The gain of each was not measured by itself.
- Finding an uncached account's block by comparing keys took 1.6 of 9.7 µs. With 8-byte abbreviations in two levels it takes 0.4 µs.
  With that, and with the filters' cache misses overlapped in a batch, `BenchmarkLoadUncachedRows` reads an account in 4.7 µs.
- A filter of 16 bits per key gives 0.13% false positives per file. Ten bits would save memory, but a false positive on a cold file costs
  about 40 µs of CPU here, and there are 10 to 20 files.
- Merging "N files of one size class" leaves an unbounded number of files when large and small checkpoints alternate. The rule is therefore
  on bytes: adjacent files that total 6 times the largest. Over 5,000 checkpoints it keeps at most 22 files with 3.5 rewrites, or about 80 with random sizes.
- Record files all fall below the limit of 1/1,024 of their table at once, which would have started 170 merges together. They merge one set at a time.
- The preloading scan of the account cache is gone. It competed with the replay for 27 s, and a miss is now cheap enough.
