# Huge pages for the heap's growth, and for the buffers' buckets

**Problem.** In a sale's profile, prefetches and the first load of each lookup were the largest flat items. On this shared machine, after a sleep of 1 ms:

| ns per access | 32 MB | 32 MB, huge | 512 MB | 512 MB, huge |
|---|--:|--:|--:|--:|
| Dependent loads | 854 | 485 | 1,190 | 648 |
| Prefetches | 120 | 50 | 171 | 61 |

So too much is not prefetched; a prefetch waits for its TLB miss. `smaps` of an order node at 32,000 carts/s showed what was still in small pages:
the write buffers' hash buckets, and the 80 to 120 MiB by which the heap had outgrown its [prefaulted](../storage/prefaulting.md) 160. A heap at a peak has up to 600 MiB.

## Buckets

A buffer's tables now take their buckets from one mapping, whose first 4 MiB are prefaulted with the buffer. Mutable tables have half as many, so that a leader's five tables nearly fit.
It costs 32 MiB per node. In single profiles of 12 s, `View.Get` fell from 3.9 to 1.8% of the order leaders' time, and the prefetches of buckets from 1.6 to 0.8%.

## The heap

| Option | Verdict |
|---|---|
| `MADV_HUGEPAGE` ahead of the growth | The runtime maps each extension anew, which drops the advice. |
| Map it beforehand with one large allocation, and populate ahead of the goal | The runtime clears an allocation that overlaps used memory, which would touch all of it, and the pacer would see it as live. Not built. |
| Prefault 600 MiB | An idle node would keep them. |
| **Each second, collapse the pages that have become 90% resident** | Chosen, while the node allocates 16 MiB/s, for about 15 ms per second. |

A collapse blocks the threads that use its page, and the first access to its target can take 6 ms here. So the node touches and frees a huge page first. The kernel reused that one as the target in 198 of 200 trials.

Collapsing one of two equal order leaders from outside, in the middle of a run at 30,000 carts/s, moved its CPU time from 1.00 to 0.97 of the other's (14 s each, one run).
The built version has 97% of the heap in huge pages instead of 57 to 69%. It took 0.5 to 0.8% of the node's time while the heap grew,
and 1.8% in another run, nearly all of it the host's backing of the targets. That pays back only after about 15 s, so the limit of 50 ms per second in those runs was lowered.
