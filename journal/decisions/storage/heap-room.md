# The heap's room for garbage

**Problem.** `scenario greedy` took a node to 1,208 and 1,323 MiB, against its limit of 1,024, and an order node reached 1,892 of 1,900 MiB at 168 million orders.

**The wrong guess was [prefaulting](prefaulting.md).** The memory outside the heap stayed at 280 to 340 MiB throughout. With `GOGC=100`, the heap peaked at 228 MiB instead of 536, with about 110 MiB live.
A log of the pacer's inputs showed four faults:

| Fault | Fix |
|---|---|
| It took `/gc/scan/heap:bytes` for the work of a cycle. That figure includes the garbage since the last one: 13 to 20 MiB after a cycle, and up to 110 before the next. So more room asked for more room. | It is read right after each cycle. |
| `GOGC` was computed from one cycle's live heap, and multiplied the next one's, which a flood can double. | It is renewed after each cycle. |
| A flood of bulk requests got the 600 MiB that a peak of checkouts needs. | The ceiling follows the rate of checkouts, from 256 MiB. |
| The heap's limit left nothing for the stores' growth between two samples. | A margin of 95 MiB |

The two settings stop the world, and were renewed every second. Now they change only by over 10% and 1.6%.

Single runs on 16 cores of a shared machine, with the data in memory:

| Largest node, MiB | Before | The first two fixes, and a fixed ceiling of 384 MiB |
|---|--:|--:|
| Standard workload, 150,000/s for 16 s | 858 | 686 |
| `greedy/batches` alone | 868, 905 | 915 |
| All of `greedy` | | about 1,000 |

The flood allocates 400 to 700 MiB/s, so it reaches any ceiling. A fixed one of 320 MiB was committed and undone: about half of the slowest checkouts at a peak coincide with a cycle of the order leader.
For the same reason the scanned bytes per second were halved, which gives a peak the room that the inflated figure gave it, and takes back the gain of the first row.

With all fixes, `greedy` peaked at 567, 613, 832 and 930 MiB after its four cases, in one run on a quiet 32-core machine. The run to 168 million orders was not repeated.

The account cache also yields to the 1,900 MiB now, and not only to the kernel's limit. It does not yield to a backlog there, which it would prolong.

**Not changed: an idle node with data takes about 500 MiB.** That is what prefaulting is for, and a peak uses all of it. `MADV_FREE` would let the kernel take it back, but it loses any write that races with it.
