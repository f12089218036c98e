# State store

This is about format version 1. [format-2.md](format-2.md) has its replacement.

## Problem

Every checkout writes rows on 15 replicas, and two of an order's three keys are random. Earlier measurements put tuned Pebble
batches at 8-12 µs per replica, and a key lookup at 8-11 µs more. The target was 2.5 µs, and 2 µs for an absent key.

All figures are CPU per checkout including background work. They are single runs on 2 or 3 vCPUs of a machine with a load average
of 25-60 on 32 vCPUs, not alternated, so differences under about 25% are noise.

## Plain Pebble against buffer, ingestion and filter

Commit `df19b91` holds the plain variant, `BenchmarkPlainOrder`: batches of 200 checkouts, a 48 MiB memtable, `Get` for the key.

| | Plain | Buffer, ingestion, filter |
|---|---|---|
| Follower, 10 million checkouts | 11.0-11.3 µs, 774-799 B written | 2.9 µs, 220 B |
| Leader, 2 million checkouts | 18.3 µs, 450 B | 2.1 µs, 133 B |
| Leader, 10 million checkouts | not measured | 3.5 µs, 220 B |

As committed, the plain leader took over 50 µs and did not finish. That was unfair to it: Pebble charges memtables to the block
cache, and two of them equal the whole 96 MiB. The figure above is with `options.Cache` set to 384 MiB.

The chosen design costs more code, a checkpoint that is visible only when complete, and about 12 ms at a new leader's first lookup.

## Design

- `Put` appends to an arena and builds no index. Sorted offsets and hash chains catch up when a read needs them. `Rows` writes are
  appended too, except that a hot row waits in the row cache, and the sort drops the overwritten ones.
- A sequential table's late keys get their own sstable, so the rest overlaps nothing. In 30 million checkouts, 2.2 GB went
  straight to L6 and 1 MB of late keys to L5. L6 is never merged, so the store itself merges every 16 small runs.
- Each ingestion excises the previous checkpoint row, so large metadata is never compacted.
- One in-memory Bloom filter covers all of `KeyIndex`. With Pebble's filters alone, a lookup visits up to 15 levels; a stored key,
  which takes that path, costs 18-26 µs, and an absent one now costs 0.4 µs. The filter is not persisted: a scan rebuilds it after
  open, and lookups take the slow path meanwhile. It is on followers too, so a failover does not wait for it.
- The row cache drops one of 16 shards in rotation. LRU lists would cost a second cache miss per hit.

## Steps, on an order replica at 30 million checkouts

| Change | Result |
|---|---|
| First version | 4.0 µs: compaction 1.86, sort and write 1.45, filter rebuilds 0.34 |
| Filter grows 16-fold, not 3-fold | Rebuilds 0.34 to 0.05 µs in the profile |
| Prefetch 64 records before writing them | Arena cache misses 0.37 to 0.10 µs in the profile |
| Both | **3.2-3.3 µs**; payment replica 3.7 to **3.3 µs** |
| Columnar sstables (`FormatNewest`) | 4.0 µs, 198 B written instead of 245. Rejected. |
| L0 compacts at 20 sublevels, base level 512 MiB | 3.6 µs, 269 B. Rejected: L5 spills into L6 more. |
| Prefetch slots when indexing a full buffer | 11-32 ms before, 12-17 ms after; within noise. Over a third is first access to the table. |

Ten stores of 1.5 million checkouts each: 1.8-2.0 µs with the last compactions still pending, a peak of 610-640 MiB, about 1,000
file descriptors, and `SaveCheckpoint` calls under 75 µs. Empty, they use 2 MiB and 0.1-0.4 ms of CPU per second.

**The 2.5 µs target is missed.** Pebble rewrites each index key about twice, at 0.45 µs each time. Size-tiered runs with a fan-in
of 12 would rewrite it once and save about 0.9 µs, but need a merge policy outside Pebble and more seeks per customer list. Not built.

With 15 million accounts in one of two groups, most `Rows` reads missed the first cache, and a checkout cost 33 µs.
[row-cache.md](row-cache.md) has its replacement, [apply-cost.md](../../experiments/performance/apply-cost.md) the later work on CPU time, and
[snapshot-rounds.md](snapshot-rounds.md) the transfer of large stores.

## Failures and wrong guesses

- `InstallSnapshot` took 1.9 s. The guess was CPU starvation by ten simultaneous compactions, so a node-wide limit was added, and
  it then took 9.1 s. The cause was that compactions start during `pebble.Open`, which then waits. With none scheduled before the
  store serves, it takes 12 ms. The limit stayed, to keep cores free for replication; its own gain was not measured.
- Returning from `Logger.Fatalf` during open, to turn it into an error, made Pebble repeat a failed flush forever. A test that fails
  each file operation of an open in turn found it. `Fatalf` now restarts the node, and manifest writes wait for disk space.
- Pebble creates an empty `.log` file even with `DisableWAL`, and its checkpoints contain it.
- Pebble does not mark a missing or truncated sstable as corruption at open. So every open error counts as corruption, except the
  system errors that describe the environment.

Not measured: the 256 KiB write buffer and `BytesPerSync` by themselves, and log sync latency during a checkpoint.
