# CPU time of applying and storing

**Problem.** At 200,000 checkouts/s batched, a profile showed 3.6 cores in participants, 2.2 in checkpoints, 1.5 in page faults and 1.2 in
order groups. The aim was half of that.

## Result

Cores over ten nodes, from `perf` during 12 s of a 20 s run at 300,000/s directly after loading, on a 32-vCPU machine. The versions ran
alternately, and differ only in these changes. The sstable format below came later.

| Run | Participants | Checkpoints | Order groups | Their page faults | Sum | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, 1: overloaded at 160,000/s, with a busy host | 4.57 | 2.45 | 1.30 | 1.92 | 10.24 | 373 | 11,797 |
| Before, 2 | 6.80 | 3.21 | 1.93 | 0.37 | 12.31 | 77 | 688 |
| Before, 3 | 6.63 | 2.79 | 1.78 | 0.17 | 11.36 | 52 | 274 |
| After, 1: with a busy host | 3.73 | 3.11 | 1.93 | 0.19 | 9.01 | 43 | 2,720 |
| After, 2 | 3.27 | 2.91 | 1.76 | 0.08 | 8.02 | 27 | 88 |
| After, 3 | 3.41 | 2.87 | 1.88 | 0.10 | 8.27 | 28 | 109 |

**Participants halved, but the sum fell by only 30%.** The host of that machine keeps freed memory, so after the first run page faults were
cheap there. In `BenchmarkOrderReplica`, where compaction dominates, nothing changed: 3.3-3.8 µs before and 3.6-3.7 µs after.

## Each change

Consecutive runs of one benchmark binary differed by a factor of two. So the variants ran **at the same time on one core**, where they see the same
noise and evict each other's caches as nodes do. Figures are the apply thread's CPU time in `BenchmarkApply`, two pairs each.

| Change | Payment | Inventory |
|---|---|---|
| Decode once, prefetch the whole batch level by level, compact cache | -12%, -14% | -22%, -27% |
| Do that in chunks of 64 items (32 and 128 are equal) | -34%, -31% | -15%, -15% |
| Reservations chained by sequence, with varints decoded without a loop | -12%, -11% | -11%, -10% |
| A fixed table of recent rows, with prefetches of free objects and sequential passes | -10%, -3% | 0%, +1% |
| One hash per name, and the cache location kept from prepare to commit | -25%, -23% | -18%, -20% |

| Change | Evidence |
|---|---|
| No huge pages; sort memory and buffers are kept | Page faults of all kinds 1.12 to 0.44 cores at 200,000/s (one run each). Touching fresh memory cost 15.5 µs per 4 KiB with huge pages and 2.4 µs without. |
| `O_DIRECT` for tables that nobody read | The checkpoints' write calls 0.74 to 0.09 cores, on a machine that returns freed memory to its host. A new leader reads those files from disk once. |
| sstable format `Pebblev2` | Checkpoint time -2% to -9% (four pairs) |
| Prefetching attempts | `receiveVote` and the hash maps' removals left the top of the profile; the order groups' sum did not change measurably. |
| Prefetching the records of equal sort words | `loadWords` 81 to 29 ns per payment; the checkpoint's sum changed within noise. |

## Stalls of the replica's goroutine

Calls over 3 ms were logged at 300,000/s, one run per version.

| Cause | Longest | Change |
|---|---|---|
| Rehashing an exact table of buffered rows, 174 rehashes in all | 77 ms | The fixed table of recent rows. 22 rehashes remained, in leaders' key indexes. |
| Those remaining rehashes | 27 ms | Tables are written before they are read, which avoids a second fault per page; unmapping is asynchronous. Not measured again. |
| Encoding the reservations for a checkpoint | 56 ms | Prefetching and one allocation. Not measured again. |
| Copying a full arena | not logged | Its whole address range is mapped at the start. |

## Failures and wrong guesses

- **Prefetching a whole batch gained little**, and the first version saved 2% of the nodes' CPU time. The profile still showed misses at
  prefetched addresses. Chunks fixed that, presumably because a batch's lines and pages exceed the first-level cache and the TLB.
- Ordinary loads instead of the prefetch instruction were slower for payment (1.9-2.7 µs against 1.4-1.8, noisy runs).
- A load factor of 1/4 in `hashmap`, a fast path in `ReadBytes`, Pebble's raw writer and a prefetch in `addToFilter` gained nothing. Not kept.
- Writing a new filter's pages at allocation made opening a store take 83-219 ms instead of 25. A background task does it now (45 ms).
- `crc32.slicingUpdate` is `HashSlot`. It costs 0.03 cores, and the hash is part of the routing API, so it stays.

## Not built

| Idea | Estimate at 300,000/s | Why not |
|---|---|---|
| Write sorted rows only at every few checkpoints, and a delta in between | 0.5 cores | A second recovery path |
| Pack many sequential records into one Pebble entry | 0.35 cores | Late keys need a table of their own |
| No Snappy | 0.37 cores in the profile | Orders are kept forever on five disks |
| Prefetch the key filter and the transaction map for a batch of requests | 0.25 cores, on the leaders | Next step |
| Reuse `transaction` objects | 0.15 cores | Several lists keep pointers to ended transactions |
