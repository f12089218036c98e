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
| A smaller `transaction` and `reservation` | 0.15 cores | Each field would need a second, compact form |
| Merge the index tables outside Pebble, with `sstwriter` | Up to half of compaction | It needs the generation in each key, which is a new format |

## Second round

The aim was 10 µs less per checkout, over all nodes. **It was missed**; see the table below.

Two methods were used on ten vCPUs of a host with a load average of 15 to 60, both without profile-guided optimization and without page faults:

- *Cluster*: one group of each kind at 60,000/s batched, with all batch intervals at twice their maximum, in alternating runs. The host's speed
  varied by half, so times are relative to the user time of unchanged code (HTTP, gateway, Raft, AES) in the same run.
- *Shared core*: the variants of `BenchmarkApply` or `BenchmarkOrderLeader` run at the same time on one core, three times or more.

| Cluster, µs per checkout, three pairs | Before | After | Relative to unchanged code |
|---|---|---|--:|
| Participants' apply | 15.0, 15.5, 16.7 | 14.5, 14.8, 15.0 | -6% |
| Checkpoints | 10.6, 11.6, 12.1 | 7.9, 8.5, 7.4 | -31% |
| Coordinator | 5.3, 5.7, 5.7 | 4.9, 4.6, 4.6 | -17% |
| Garbage collection | 1.5, 1.8, 1.7 | 1.0, 1.1, 1.1 | -36% |
| Order groups' apply | 1.2, 1.2, 1.4 | 1.4, 1.5, 1.5 | +15% |
| Sum | 33.7, 35.8, 37.6 | 29.7, 30.5, 29.6 | **-16%** |

Those cores were saturated, so everything took longer than at 300,000/s on the whole machine, where these changes were not measured.

### Each change

| Change | Gain by itself | Method |
|---|---|---|
| `sstwriter` instead of Pebble's writer | Writing: payment -17% to -25%, order -13% to -28% | Shared core |
| A write-back row cache instead of the table of recent rows | Apply: payment -3% to -5%, inventory -14% to -22% | Shared core |
| Only hot rows are written back later | Participants -6% against the start, where steps of 1,024 rows had +3%. Writing 32,768 rows back at once had -10% and is simpler, but pauses a leader for 4.5 ms three times a second at full load. | Cluster |
| Reservations and rows at the lowest free index | Not separated from noise in its own three pairs. Without it, and with the prefetch per chunk below, the profile had about 0.7 µs more on those objects and the batch's bytes. | Cluster |
| Sorting packed 32-bit ranks | Sorting: order -19% to -25%; payment +5% to +33% in one set of runs, and 0% to -13% in another | Shared core |
| Offsets recorded with each write; the key filter filled while writing | Order: sorting -22% to -37% (-57 to -100 ns), apply +7% to +20% (+18 to +54 ns). Payment: no net change. | Shared core |
| Writes of 512 KiB instead of 256 | Writing -9%. With 1 MiB it was -8% to -12%, and a log write would queue for longer. | Shared core |
| Prefetching the lookups of 32 requests | Coordinator -6%, -7%, -9% | Cluster |
| Reusing transactions | Coordinator -10%, -7%, -7%; garbage collection -37%, -31%, -18% | Cluster |

With compaction, `BenchmarkOrderReplica` (4 million checkouts, six sets on shared cores) went from 2.98-3.52 µs to 2.06-2.68 µs, with the filter below.

### What failed

- **The guess that one cause dominates.** Line by line, the profile is flat. A prefetched random access cost 78 ns on this machine (37 ns in
  huge pages), and even a sequential pass about 30 ns per cache line, so prefetching overlaps little and only touching fewer lines helps.
- **`BenchmarkApply` misled three times**, presumably because its TLB is warm and its free lists stay in order. It showed no gain for the pool, little cost for
  the steps below, and 3% for prefetching 4 KiB of a batch per chunk, which gained nothing in the cluster.
- **Writing dirty rows back in steps of 1,024** was meant to remove a 4.5 ms pause per 32,768 rows. Its prefetches took 1.5 µs per checkout instead of 0.45.
- **The row cache in huge pages** (the commit "Keep the row cache in huge pages"): -3% to -9% on a shared core and nothing in the cluster, where its page tables missed
  the cache instead. The first access to a huge page took 40 ms on average, and up to 98. Its first version was 15% slower, because indexing
  an array through a pointer loads the array's first byte as a nil check.
- **A filter with one word per key in each sstable** (the commit "Give sstables a filter that sets one word per key"): writing -10% for payment, and -1% on an order
  replica with compaction. Not worth a change of format.
- **16 or 32 partitions per index table**, to sort within the second-level cache: -105 ns per order in the checkpoint, +45 ns in apply and +180 ns in the leader's lookup.
- An offset instead of a slice in `codec.Reader`, the table's byte in each buffered record, and a prefetch of the offsets gained nothing.
- `s2.EncodeSnappy` is no faster than the encoder that Pebble uses (1.13 µs per checkout for both). It stayed because it is a direct dependency.

### Stalls

Calls over 3 ms were logged for 35 s at 60,000/s in one order group. **The stalls of 200 to 600 ms that small machines show did not occur.** After loading, the longest
entry took 37 ms; linking a buffer's keys took up to 11 ms, a Pebble seek 10 ms and `SaveCheckpoint` 9 ms. In a 75 s run on an overloaded host, which ended before
the first compaction, seeks took up to 147 ms and `SaveCheckpoint` 51 ms, and the profile showed both preemption and reads from disk. Reads of files that were
written with `O_DIRECT` block the replica's goroutine, so they are the next suspect.
