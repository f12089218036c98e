# Huge pages for the stores

**Problem.** Prefetch instructions were the largest single item of apply and checkpoints: 2.2 µs per checkout, and 3.3 with 16 million accounts.
[Two](../../experiments/performance/apply-cost.md) [earlier](../../experiments/performance/background-work.md) trials had dropped huge pages, because
a first access stalled a loop for up to 98 ms.

A C program that prefetches 64 random bytes at a time showed why warm benchmarks see no gain:

| ns per access | 32 MB | 32 MB, huge | 512 MB | 512 MB, huge |
|---|--:|--:|--:|--:|
| In a loop | 13 | 12 | 21 | 15 |
| 128 accesses after a sleep of 2 ms | 148 | 69 | 179 | 93 |
| First access, per 4 KiB | 3,500 | 14,000 | 3,200 | 13,300 |

A replica wakes with a cold TLB, and in a virtual machine each miss walks two page tables.

| Option | Verdict |
|---|---|
| `MADV_HUGEPAGE` on everything, as an upper bound | At 120,000/s, one pair with 0.2 and 0% steal: followers 5.3 to 4.4 µs, leaders 3.2 to 2.8, checkpoints 5.4 to 4.2; S2's decoder, as a reference, 1.04 and 1.05. But a loop waits up to 9 ms for each page. |
| `MADV_COLLAPSE` of filled memory | Not built. It copies under the process's write lock, so a loop would wait as long. |
| **Another goroutine populates each page 1 to 3 MiB ahead** | Chosen. A loop that arrives first gets small pages, and never waits for a huge one. |
| One page per row, with its slots | Not built. It saves one of two misses, but pages are 70% full. |

The row cache's 128 shards per group were each too small for a huge page, and grew by copying. They now take chunks of 16 KiB from one pool per
process. The pool's first 4 MiB, and each write buffer's first MiB, stay in small pages, so an idle node needs no more memory.

**Costs.** Up to 3.5 MiB per large table of a write buffer: a payment node with 16 million accounts had about 850 MiB outside the Go heap, against 840.
`MADV_POPULATE_WRITE` holds the read lock of the address space, so a growing Go heap can wait for one page. Chunks that a shrinking cache returns stay in small pages.

The built version was not measured by itself. Together with [reading a checkout once](../../experiments/performance/apply-cost-2.md), prefetches fell from 2.3 to 1.9 µs at 300,000/s.
