# The order leader at 600,000 checkouts/s

**Problem.** [The first round](order-leader.md) left 450,000/s at a p99 of 66 ms, and a tail of unknown cause.

**Result.** 600,000/s is **not met**. It ran for 15 s without errors at a p99 of 54 and 56 ms, and was never run for 120 s. No run here was audited.

## Where the rate ends

Quiet 32-vCPU machines, 6/2/2 groups, one run per row. The two series met different hosts, and the second includes the day's changes to followers, rounds and
admission. So they do not show what this page's changes gain.

| Build | Rate, duration | p50/p99, ms | Node µs; order leader; generator | Notes |
|---|---|---|---|---|
| 1a40ab47 | 450,000/s, 20 s | 21/42 | 34.1; 16.0; 5.1 | Steal 0.1% |
| | 450,000/s, 15 s, twice | p99 of 3,736 and 3,375, errors | | A fresh machine, and a busy host; steal above 7% |
| | 450,000/s, on tmpfs | 20/45 | 38.2; 17.5; 5.5 | The disk is not the tail's cause at this rate |
| | 550,000/s, 15 s | 754/3,998, errors | | Steal above 6% |
| | The same, followers at nice 10 | 28/55 | 32.1; 15.3; 5.0 | Steal 0.1% |
| | The same, loops spin for 0.3 ms | 30/63 | 38.3; 21.6; 4.7 | Steal 0.1% |
| | The same, 8/2/4 groups | 34/101 | 33.0; 15.7; 4.9 | Steal 0.2% |
| | The same, `GOGC=800` | 38/2,916, errors | | 49 to 66 ms per second for 9 s, then overloaded |
| a485fe38 | 500,000/s, 20 s | 23/223 | 36.7; 16.6; 5.9 | A fresh machine; steal 4%; its first 3 s were slow |
| | **600,000/s, 15 s, twice** | 24/54, 24/56 | 32.6, 33.2; 14.6, 14.7; 5.0, 5.1 | Steal 0.4%. Traced or profiled. |

At 600,000/s the peer loop is 65% busy, coordinators 57%, participants 50%, client loops 40%, and 8 cores are idle.

## The tail

- **The order leader collects once per second, and each collection stops its loops for 6 to 10 ms.** The runtime's pauses are usually 1 ms each. The rest is mostly the restart,
  after which the loops stayed runnable for 3.5 ms. Under a real-time policy, on another machine at 350,000/s, marking took 4 ms instead of 20 and the loops lost 1.5 ms.
- **The kernel queues threads behind each other while cores are idle.** At 450,000/s, 38% of the wake-ups went to a busy core, with 12 cores idle on average. About 90 waits per second exceeded 4 ms.
- The worst quarter-seconds have several times the leader's page faults. Its heap grows for the first 12 s, and reaches new pages just before a collection, so the two causes were not separated.

## Changes

In µs per checkout, from the affected functions in profiles at 350,000/s on a crowded machine, where the leader costs 22 to 24. One profile each.

| Change | Gain by itself |
|---|---|
| **Free values are reused in the order of their addresses** | The coordinator's prefetches 0.94 to 0.25, for 0.15 of sorting in all free lists |
| A waiting request gives up its head and body fields, and is in an `objectpool` | Its prefetch 0.18 to 0.05. Half of its pointers. |
| The generator reuses requests in a ring | Its prefetches 1.07 to 0.55; its total did not fall measurably |
| Compact cart lines, scans by words, a cached timestamp, shorter paths in HPACK | With the waiting request, 16,350 to 13,840 instructions in `BenchmarkHTTP2LiteralCheckouts`, by cachegrind |
| A leader keeps its entries' commands | Removes a decompression of at most 0.3, for a copy. Not measured afterwards. |
| A busy client connection writes at 128 requests, not 48 | Perhaps 0.6; see below |

**The first round's guess was wrong: a miss costs per page, not per line.** Prefetching a stream of 3 lines took as long as a transaction of 18, also with the heap's start in huge pages.
A free list in the order of release ends up random, so each request missed the TLB once per object and visit. Smaller transactions were therefore not built.

## What failed

Five runs of 75 s at 520,000/s switched ten settings in all processes every 2.5 s. **One setting spoiled them**: each of the leader's loop threads pinned to its own core, with a short time slice.
Its median latency was 61 to 102 ms, leaders moved, and every run was overloaded for much of its time. The setting that followed it, and the baseline, are therefore unusable.
The planned repetition without it was not run, so an overload of that cause is likely, but a cause in the run's length is not excluded.

| Setting | The machine's µs per checkout; p50, ms | Kept |
|---|---|---|
| A client writes at 128 requests | 39.6; 21.2 | Yes, on this weak evidence: it had the lowest cost of any single setting in the one undisturbed cycle (37.9 against 38.5 to 38.9) |
| A client loop that polls within 1 ms is not woken | 39.2; 21.2 | No: within the noise |
| Both, with polls every 2 ms and batches of 24 KiB | 38.6; 24.6 | No |
| No `goyield` during marking | 39.5; 20.7 | No. The traces showed no loop that waited behind a mark worker for long. |
| A kernel time slice of 0.2 ms for loops | 40.1; 21.5 | No |

After leaders had moved, the disk's queue was 25 to 38 deep instead of 7, with 12 cores idle, and recovery took up to 45 s. A guess is that a new leader reads old orders
from files that it wrote around the page cache.

## The remaining distance

The nodes cost 33 µs against a roofline of 9, and the order leader 14.6 against about 5. Its profile is flat: apart from wake-ups and prefetches, no function takes much over 2%.

| Remaining | Estimate |
|---|---|
| Eight followers apply and merge everything | 15 µs, the largest item |
| Wake-ups, about 20 µs each in these virtual machines | 9% of all samples |
| One fused parser from frames to the encoded request | At most 0.9 µs, for a second copy of the validation. Not built. |
| Direct calls between gateway and coordinator | At most 1.5 µs. Together they fill a core at 600,000/s, so they cannot share a thread. Not built. |
| Reuse of message payloads, which are about 70% of the leader's allocations | A third of the collections would remain. Receivers may retain payloads, so a mistake would give wrong answers. Not built. |
| Disk: 1,150 bytes written and 400 read per checkout, about half of them by merges | 830 MB/s at 600,000/s, and growing with the tables |
