# CPU time of applying and storing, third round

**Problem.** Apply, checkpoints, merges and lookups took 20 µs per checkout on all replicas, against an estimated roofline of 3.5.
[apply-cost.md](apply-cost.md) has the earlier rounds.

## Result

**They now take 16 µs, so the aim was missed by far.** µs per checkout over ten nodes, from `perf` during 28 s of the standard workload on an otherwise idle
32-vCPU machine, without profile-guided optimization. *Before* and *first step* alternated on one machine, and *after* ran on another. Other work changed the rest of the program
meanwhile, and added holds and the events' slots to these paths.

| 300,000/s | Before | First step | After |
|---|--:|--:|--:|
| Steal time | 0.4% | 0.5%, 0.3% | 0.1% |
| Participants on followers | 5.4 | 4.1, 4.1 | 3.6 |
| Participants on leaders | 2.6 | 2.4, 2.5 | 2.3 |
| Adding records | 1.9 | 2.2, 2.2 | 1.4 |
| Checkpoints | 6.1 | 4.8, 5.0 | 4.7 |
| Merges | 1.2 | 1.6, 1.6 | 1.3 |
| Key lookups | 0.7 | 0.4, 0.4 | 0.4 |
| Reads | 1.0 | 0.8, 0.8 | 0.8 |
| Sum, with the coordinator's part of apply | 20.4 | 17.9, 18.3 | 15.8 |
| Decompressing entries, which is unchanged and not in the sum | 0.98 | 0.93, 0.98 | 0.96 |
| All work | 47.3 | 41.4, 42.7 | 39.8 |

Another run before had 14% steal and a sum of 23.8. On two cores at 40,000/s the sum was 16.6, 16.4 and 14.8, and 13.4 at 45,000/s. None of these held p99 at 50 ms.

## Each change

The machine for these was shared, with a load average of 15 to 60, so single figures vary by a quarter.

| Change | Gain by itself |
|---|---|
| The sort ranks each byte of a key among the values at its position, drops hidden rows without reading them, and writes each part while it is cached | `BenchmarkWriteView`: accounts 278 and 319 to 152 and 189 ns. Records, UUIDs and index entries stayed within the noise. |
| Followers debit a cached row in place; a prefetch keeps its candidate; varints without loops | `BenchmarkApply`, three simultaneous pairs: payment 368-622 to 299-562 ns, inventory 242-326 to 191-290 |
| A plain checkout is parsed once | `BenchmarkAddRecord`: 338-433 to 193-257 ns |
| `HashSlot` in words | 0.20 to about 0.1 µs in profiles |
| Fields assigned one by one instead of by composite literals | Payment 444-513 to 332-494 ns, inventory 223-288 to 177-246 |
| Votes filled in place | Not measured by itself |
| Buffered records are found by hash chains, with adjacent buckets for consecutive keys | With one read per checkout: 2.1 to 0.5 µs, at 40,000 and 60,000/s |
| Lookups of card authorizations are prefetched together | With 50% cards: 1.5 to 0.5 µs, in the same runs |
| [Format 3](../../decisions/storage/format-3.md), [huge pages](../../decisions/storage/huge-pages.md), [fewer filters](../../decisions/storage/key-lookups.md) | See there. |

## The remaining distance

The profile is flat. The largest items are prefetches that wait for memory (1.9 µs), S2 for records (1.1), creating files (0.4) and yielding the core (0.35). The rest is
about 30 calls per row of 3 to 10 ns each. The roofline assumed a warm loop, but the same code takes up to 1.5 times as long in a node, where each batch starts cold on a shared core.
Halving the sum needs fewer replicas that do the work, which was [rejected](../../decisions/storage/followers-apply.md).

## Wrong guesses

- **That call overhead would go with profile-guided optimization.** With a fresh profile the sum fell by 5%.
- **That the host disables speculative store bypass,** which would explain slow stores. A histogram loop in C took 0.4 ns per element, so it does not.
- **That the sort's passes dominated index tables.** Five fewer passes gained nothing measurable: the filter and the first scatter take the time.
- `BenchmarkWriteView` first wrote to a file system in memory, whose growth was half of its time.
- The simulator caught the first in-place debit at once, because its store observed writes only in `PutRow`. `MemoryStore` now declines debits, so that no wrapper can miss one.
