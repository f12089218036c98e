# Peak rates that short runs held were not sustained (open)

Seven workloads ran on a5169e8a in three rounds, on a fresh and otherwise idle 32-vCPU machine whose memory was not touched first. The [manual](../../../docs/reference/performance.md#workloads) has the figures.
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
so **the cause is unknown**, and so are the results of the three retail audits. Whether 200,000/s of retail and 300,000/s of the standard workload still hold was not measured.

**The wrong guess was that 10 to 30 s predict a minute.** An earlier build had held retail at 270,000/s for 30 s with a p99 of 45 ms, once. That run followed 24 GiB of touched memory and had 0.6% steal time.

Candidates, none of them tested:

- A stall that tips a nearly full machine into a backlog, which it then drains slowly. In a further retail run beside other work, p99 passed 2 s during the ramp and stayed at about 10 s,
  with 20 cores in use, 300 MiB/s of disk writes, and at most 1,715 MiB in a node.
- Merges and reads of files that begin only after half a minute.
- First touches of the virtual machine's memory, which the first round had and the later ones should not have had.
- A regression after that earlier build, or its shorter rounds, which cost up to a tenth more CPU time on a crowded machine.

The next step is one such run with its timeline, the nodes' logs and their loops' loads, and then the same on the earlier build.
