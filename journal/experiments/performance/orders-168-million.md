# Cost per checkout up to 168 million orders

Ten `dev` nodes at 10d7f2f5 and the generator on a quiet machine of 32 vCPUs, with one disk of 78 GB for all, which ended the run. The standard workload
ran at 350,000/s in twelve runs of 39 s, each after a ramp of 2 s, without an audit. It is one series.

| Million orders | Node µs | Busiest node, µs | Bytes written | Largest peak RSS, MiB | p50/p99, ms | Steal, % |
|--:|--:|--:|--:|--:|---|--:|
| 14 | 38.6 | 17.6 | 1,166 | 1,307 | 22/55 | 3.8 |
| 28 | 38.9 | 17.5 | 1,174 | 1,373 | 20/36 | 0.5 |
| 42 | 40.3 | 18.0 | 1,286 | 1,565 | 22/1,196 | 2.4 |
| 56 | 39.7 | 17.8 | 1,254 | 1,565 | 22/244 | 1.7 |
| 70 | 38.2 | 17.5 | 1,234 | 1,617 | 20/1,409 | 0.1 |
| 84 | 38.8 | 17.6 | 1,305 | 1,675 | 21/2,589 | 0.3 |
| 98 | 37.7 | 17.1 | 1,213 | 1,675 | 18/34 | 0.1 |
| 112 | 37.6 | 16.8 | 1,292 | 1,675 | 18/256 | 0.0 |
| 126 | 36.6 | 16.7 | 1,247 | 1,715 | 18/1,180 | 0.0 |
| 140 | 38.0 | 17.5 | 1,308 | 1,865 | 20/2,458; 70,047 errors | 0.1 |
| 154 | 40.4 | 18.7 | 1,306 | 1,879 | 20/2,228 | 0.5 |
| 168 | 40.2 | 18.1 | 1,355 | 1,892 | 22/3,703 | 0.3 |

**The CPU time is flat** within its noise of 5%, and the bytes grow by 16%. An order takes 446 bytes of disk on all replicas.

**The tail is not.** Nine of the twelve runs had a stall of 0.2 to 4 s, most of them without steal time.

## The stalls are the disk's

Six further runs of 78 s at 480,000/s sampled `/proc/diskstats` every 500 ms. All had a stall, the first after 35 to 55 s.

| | Written, MB/s | Flush, ms | Requests in flight | Idle cores |
|---|--:|--:|--:|--:|
| Means of the runs | 550 to 570 | 0.2 | 9 to 12 | 31 to 36% |
| The worst half seconds of stalls | 320 to 500 | 2 to 10 | 26 to 46 | 40 to 65% |

Steal time was 0 to 2% in these, and reads and discards did not rise before them. So the virtual disk has a slow state, which delivers less than the load writes.
A [later test](../../decisions/storage/slow-disk.md) found that only new blocks are slow.
At about 400 MB/s and 1,170 bytes, **this disk bounds a long run at about 350,000/s**, and not at the 750,000/s that a short `dd` suggests.

Three of the runs, alternating, let a node's merges make one transfer at a time and back off after a slow one (85d56b73, removed in 693b2aa7).

| | p99, ms | Half seconds with a p99 above 150 ms, of 164 |
|---|---|---|
| Without | 4,162; 2,064; 3,867 | 23; 20; 37 |
| With | 348; 3,539; 2,916 | 12; 44; 38 |

That is no gain. The log and the checkpoints alone write about 450 MB/s at this rate. Higher merge ratios would save an estimated tenth of the bytes;
600,000/s needs them halved, which only storing a record once instead of in the log and a file comes near.
