# Memory is faulted in before the first peak

**Problem.** A fresh machine's first peak overloaded. In its first 20 s each node touches about 400 MiB for the first time: two write buffers per group, and the Go heap.
A virtual machine whose host has not backed a page takes up to 13 µs for it. Page faults were 4.3 of 62 µs per checkout at 60,000/s.

| Option | Verdict |
|---|---|
| Touch and free memory at the start | It helps only where the host never takes free pages back. Not built. |
| Smaller write buffers | A quarter of the size adds 0.8 levels of merges for ever, to save a cost that occurs once. Not built. |
| Populate each table of each buffer by an expected share | Cards, holds and imports each change the shares. Not built. |
| **One arena per buffer, from which its tables take extents of 64 KiB** | Chosen. Any mix uses the same pages. It also ended the rule that freed a buffer after an import. |

The runtime releases heap that a cycle has not used, and forces a cycle after 2 minutes. So an idle node allocates 2 MiB of garbage per second.
A node starts all this only once it has 512 KiB of rows, so trials and most tests stay small.
It also needs 1,900 MiB of the machine's memory per node on its host. Otherwise 1,000 nodes would hold 400 GiB at any rate.

## Results

Figures of a shared machine are from concurrent runs on separate cores, and single. Their positions were not swapped, so a few percent may be bias.

| Change | Measurement |
|---|---|
| Arenas, prefaulting and [the new pacing](checkpoint-pacing.md), together | 60,000/s on 5 shared cores: 62.0 to 54.5 µs, and 386,000 to 75,000 page faults in 25 s |
| Small pages that are in use become huge ones, in the heap, the row cache and the executable | 30,000/s on 3 shared cores: 67.2 to 59.9 µs. The kernel had already mapped most of the code in huge pages, so the first estimate of that part, 7%, is doubtful. |
| All, against 1a40ab47 on a quiet machine: two cores at 48,000/s, three alternating runs | p99 96, 55, 45 ms against 87, 94, 118; p50 21, 16, 13 against 23, 23, 24; 35.0 to 35.6 µs against 36.1 to 36.5. The first run met fresh memory. Others' changes are included. |

**It first made small machines worse.** A peak right after an import competed with the prefault, and waited 4 to 9 s on one core per node instead of at most 1.8.
It now pauses while checkouts leave under half of the cores idle: 0.3 to 1.7 s in five runs, against 0.2 to 1.0 for 1a40ab47 and 0.2 to 0.3 with the prefault off.
It also [pauses on saturated cores](../../bugs/storage/prefault-stalled-first-checkouts.md) without checkouts.
`SCHED_IDLE` was rejected on paper, because a starved thread would hold the lock of the address space.

**Costs.** A node with data takes about 500 MiB when idle, and about 100 MiB more than before under load. `scenario greedy` rose from 803 to 1,208 MiB,
above its limit of 1,024. That was blamed on this, but [the heap's room](heap-room.md) was the cause. The heap beyond 192 MiB and the page cache are still touched during the peak.
