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
Steal time reached 53% in one sample, and was recorded only where stated.

One cluster with 10.2 million orders in one order group and one payment group, which is a group's share of 30 million. The release wrote them, and
they were then migrated: 21 to 26 s on order nodes and 14 to 16 s on payment nodes, two of which were killed once meanwhile. The audit was clean.

| | Version 1 | Version 2 |
|---|--:|--:|
| Load average | 30 to 105 | 25 to 120 |
| Bytes per order on all replicas, with accounts | 754 | 498 |
| Largest node, MiB | 995, after the load | 457, after migration and reads |
| A customer's orders, p50 in ms | 7.4, 7.8, 11.1 | 11.3, 9.8, 14.5, 18.9, 16.8 |
| 10,000 orders | 48, 40, 61 | 47, 40, 55, 82, 93 |
| 10,000 events | 42, 39, 76 | 47, 48, 62, 51, 124 |
| Replay of an old key | 0.7, 0.7, 3.1 | 1.3, 2.1, 1.6, 2.5, 2.9 |
| `audit`, s | 122 | 83 |
| `import` of 500,000 accounts, s | 1.5 | 9, 13, 19 |

A customer's list is slower. It reads a block of every index file, and those were not in the page cache, where Pebble's compactions had left theirs.
That is the price of merging less and of direct writes. The import's time grew with the number of stored accounts and was spent in the command too,
which had just begun to compare the file with the stored rows; on an empty cluster it took 3.4 s.

| One replica's benchmark, CPU | Version 1 | Version 2 |
|---|--:|--:|
| Order replica at 3 million, µs; bytes written | 2.10; 189 | 0.87 and 0.92; 122 |
| At 30 million | 3.7; 259, as published | 0.90; 139 |
| At 100 million, then 3 million, under heavy steal | | 1.35; 148, then 1.14; 122 |
| Absent key at 300 million, second million lookups: 320; 768 MiB for filters | | 7.5; 3.5 |
| The first million | | 16; 19 |

Reading filter lines from the page cache was expected to cost 0.5 µs per file, and missed the 4 µs target, so the budget was raised.

Ten nodes with 30 million stored accounts at 30,000/s, alternately, with 1% steal: 137, 129 and 119 µs per checkout over 100,000 accounts, and
154 and 167 µs over all of them, nearly none cached. Killing all nodes gave longest waits of 1.9 s (2% steal), 10.6 s (0%), 12 s and 27 s, at load averages of 65 to 113.
Other work shared the cores, and the cause of the long waits was not isolated, so the 3 s target is not established. `bench` reported 0.33% wrong answers in the
runs over all accounts. Those inspected were correct declines of the 100,000 unfunded accounts that an earlier, smaller load had created with the same prefix.

Later measurements and changes are in [background-work.md](../../experiments/performance/background-work.md) and [logged-accounts.md](../commit/logged-accounts.md).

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
