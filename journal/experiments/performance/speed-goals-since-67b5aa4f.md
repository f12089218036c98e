# Six goals for speed, against release 67b5aa4f

Runs on the quiet machine alternated between the builds, and had at most 0.2% steal time unless a figure is given. Each series had a new host.

| Goal | Result | Attempts, and what stands in the way |
|---|---|---|
| A sale at 120,000 carts/s through a zone's loss | **Missed.** The limits held at 45,000/s in one run. At 85,000/s the longest wait fell from 27 to 36 s to 1.2 to 1.8 s. | [CPU time, and returning units](sale-in-zone-failure.md#what-stands-in-the-way) |
| The sale on forty machines | **Missed:** waits of 12 to 35 s | [Packets, and the slowest machine](sale-on-forty-machines.md#what-stands-in-the-way) |
| The standard workload at 350,000/s in every run, then 500,000/s | **Missed:** three of four runs on two hosts held it | [The disk's reserve](written-bytes.md#what-stands-in-the-way) |
| The sale at 50,000/s over HTTP/1.1 | **Missed:** later seconds have a p99 of 158 to 631 ms. The longest wait fell from 2.5 to 15 s to 0.9 to 1.0 s. | [The kernel's 20 µs per request](gateway-and-client-in-a-sale.md), and returning units |
| 80% of the capacity in `overload`, and 70% in `retries/tenfold` | **Missed,** and `overload` is worse than the release | Below, and [goodput](../../decisions/performance/goodput-above-capacity.md#what-stands-in-the-way) |
| 15,000/s at a p50 of 10 ms on 1.5 cores | **Missed:** 9.6 to 9.7 ms on 2.0 cores, against 9.1 to 9.6 ms on 1.8 to 1.9 | [The fixed cost of rounds](fixed-cost-of-rounds.md) |

## The standard workload

Unaudited runs of 120 s. Cells are the p99 and the longest wait, in ms.

| Host | Rate | 67b5aa4f | The new build |
|---|--:|---|---|
| The first, alternately with 285b82f8 | 350,000/s | 4,981; 12,235, with 4.3% steal time and 517,518 errors | 1,606; 2,415 |
| | | 328; 1,120 | 31; 111 |
| | | 30; 144 | 29; 56 |
| The second, 844b81a2 | 350,000/s | | 26; 52 |
| The third, c5467e0d | 500,000/s | | 2,228; 4,169, with 326,559 errors |

Both builds improved from run to run on the first host, so the order explains more than the build does. Its slow runs were not traced.
At 500,000/s, each second's p99 was 26 to 69 ms until second 55, and then three periods had waits of seconds. That is later than the disk's reserve would last by calculation.
An independent tester (a model) had measured 118 and 393 ms for the release at 350,000/s, and 16.5 s with 28% steal time.

## Overload

| Figure | 67b5aa4f | 285b82f8 |
|---|---|---|
| `retries/tenfold --capacity 80000`: timely commits | 49, 47, 53% | 68, 62, 54% |
| `overload`: the capacity that its search found | 55,067, 53,903, 78,795/s | 78,957, 71,461, 52,524/s |
| The share of that | 118, 114, 78% | 49, 76, 86% |
| Commits per second | 65,000, 61,000, 62,000 | **39,000, 54,000, 45,000** |
| Median of a 429, ms | 24, 72, 36 | 129, 54, 82 |

The search steps by a factor of 1.4, and sets the load too, so only the commits compare. **They are a quarter lower,** for [causes that were found later](../../bugs/overload/goodput-fell-on-shared-cores.md). 844b81a2 and c5467e0d had about 50,000/s on other hosts.

The development machine could not tell the builds apart. With `--capacity 55000`, and the first two runs of each beside another run, the shares were 144%, 0.3% and about 90% for the release, 21%, 61% and about 90% for 4b6847b0, and 22%, 86% and about 35% for 285b82f8.
In `perf` of those third runs, the last had twice the time in epoll and in the scheduler's system calls. That points to [serving Raft between steps](../../decisions/performance/raft-between-steps.md) on shared cores, but that run had also collapsed, and 4b6847b0 was not timed on the quiet machine.

## Noticed

Through HAProxy at 6,000 to 7,000/s, the p99 stayed at 170 to 186 ms for the rest of a run after a stall or a failover, with a p50 of 20 ms. That occurred in one of three runs of 285b82f8, and one of two of 4b6847b0. It was [a handshake that HAProxy never resumed](../../bugs/api/proxy-abandons-slow-handshakes.md).
