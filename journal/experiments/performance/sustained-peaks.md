# Peak rates that short runs held were not sustained (open)

Seven workloads ran on a5169e8a in three rounds, on a fresh and otherwise idle 32-vCPU machine whose memory was not touched first. [Another entry](earlier-figures.md) has the figures.
No release ran beside them, and 6 ms between zones was not measured again.

| Workload | Goal | Met |
|---|---|---|
| One core per node | 120,000/s at a p99 of 50 ms | 3 of 3 |
| A paused zone at 90,000/s | No wait over 1 s, and a p99 under 100 ms from 3 s after each event | 3 of 3 |
| Sell-out | 180,000/s, which is over twice the 80,000/s [measured for 47213b0](retail-and-sell-out.md) | 1 of 2; the miss had 11% steal time, and there was no time for a third run |
| Two cores | 50,000/s, which is below the goal of 60,000/s | 1 of 3 |
| 15,000/s | A p50 of 10 ms on 1.5 cores | The latency in 1 of 3, the cores in none |
| Retail | 270,000/s for 60 s, which is twice 47213b0 | 0 of 3, with 93,028, 358,299 and 1,874,649 errors |
| Standard | 500,000/s and 550,000/s for 120 s, which are below the goal of 600,000/s | 0 of 3, with 3.8, 7.3 and 15.2 million errors |

## The collapses

The medians of 24 to 39 ms say that most of five runs was normal, and that a backlog of seconds formed in a part of each. The runs kept neither timelines nor logs, nor the kinds of their errors,
so the cause was unknown, and so were the results of the three retail audits. Whether 200,000/s of retail and 300,000/s of the standard workload still hold was not measured.

**The wrong guess was that 10 to 30 s predict a minute.** An earlier build had held retail at 270,000/s for 30 s with a p99 of 45 ms, once. That run followed 24 GiB of touched memory and had 0.6% steal time.

The candidates were:

- A stall that tips a nearly full machine into a backlog, which it then drains slowly. In a further retail run beside other work, p99 passed 2 s during the ramp and stayed at about 10 s,
  with 20 cores in use, 300 MiB/s of disk writes, and at most 1,715 MiB in a node.
- Merges and reads of files that begin only after half a minute.
- First touches of the virtual machine's memory, which the first round had and the later ones should not have had.
- A regression after that earlier build, or its shorter rounds, which cost up to a tenth more CPU time on a crowded machine.

## Timelines

Later runs sampled `/proc` and the nodes' metrics every second, on a quiet 32-core machine. Each row is one unaudited run. The fixed build has [the changes to admission, retries and the generator](../../bugs/overload/stall-at-peak-became-overload.md)
and compressed mutable tables, but not the queue for background transfers.

| Build | Load | p50/p99, ms | Steal, % | What happened |
|---|---|---|--:|---|
| 7cddca29 | Standard, 450,000/s, 80 s | 92/6,881 | 10.2 | Overloaded from the ramp for 40 s, with 1.6 million errors. Later, two delays of the disk took 3 to 4 s each. |
| | 500,000/s on tmpfs, 70 s | 26/58 | 11.5 | No second above 105 ms |
| | Retail, 220,000/s, 60 s | 35/115 | 10.7 | 31 to 40 ms in most seconds without steal time |
| | The same on tmpfs | 25/59 | 8.4 | |
| 1a40ab47 | Retail, 220,000/s | 26/111 | 0.2 | Typical seconds had 45 ms, and the disk was slow in the last two |
| Fixed | Standard, 400,000/s, 120 s | 18/647 | 3.1 | No error. 12 s of steal time, and a slow disk for 6 s at 77 s and at 112 s. Otherwise 23 to 40 ms. |
| | 350,000/s, 120 s | 16/369 | 0.1 | No error. A slow disk for 2 s at 65 s, and for 9 s at 95 s. Most other seconds had 22 to 45 ms. |
| | Retail, 270,000/s, 60 s | 28/3,736 | 1.6 | 34 to 69 ms for 53 s. Then syncs took 55 ms, and 47,073 requests were not sent. |
| | **Retail, 230,000/s, 60 s** | **21/39** | 0.1 | Held |

**No regression of the retail tail was found.** The earlier build meets the same slow disk, and its typical second is no better. No commit was bisected or reverted, and the two builds were not alternated again.
Some of retail's errors were the generator's: it sent no read beyond 50,000 in flight, which is a stall of 185 ms at 270,000/s. `--max-in-flight` now covers reads.

A pause of the payment nodes for 300 ms at 500,000/s on tmpfs, alternating, gave a p99 over 13 s of 406, 328 and 406 ms on 7cddca29, and 381, 344 and 324 ms on the fixed build. That is no clear gain:
with 10 idle cores neither build was overloaded. Only the generator's delay fell, from 104 to 182 ms to 2 ms. The gain near capacity rests on the simulator and on a crowded machine.

## What stands in the way

1. **The shared virtual disk.** Four writers of new blocks get 1,350 MB/s for 8 GB, and then 400 MB/s for 22 s. The nodes write 400 to 480 MB/s and read 150 to 200 at these rates. In a slow period the disk's queue grows from 5 to between 20 and 58,
   with 12 to 20 cores idle. A run of 120 s may have only 1.2 s of slow requests. On tmpfs, most seconds at 500,000/s have a p99 of 19 to 38 ms.
2. **The order leader's collections,** one every 1 to 2 s. An execution trace at 420,000/s shows each loop stopped for 6 to 9 ms per cycle, of which 3 to 5 follow the end of marking.
   The likely cause is that the runtime then flushes the caches of idle processors under the scheduler's lock.

| Tried | Result | Kept |
|---|---|---|
| 20 processors instead of 28, so that fewer are idle | 6.8 and 7.7 ms per cycle, against 7.8 to 10.9; p99 29 against 31 ms (one run each, crowded machine) | No: 16 busy loops would leave the collector too few |
| A leader's window that remembers the rate of the last second | Simulated, after 300 ms of a slow disk: at most 20% more commits in the next 250 ms, and the same time to recover | No |
