# What the fixes since the second release cost together

Three runs of each commit, alternating, on an otherwise idle machine with 32 vCPUs (AMD EPYC). The steal time was at most 0.3%, except in the run marked * (4.7%).

```sh
scripts/benchmark.sh ./checkoutdb -- --skip-audit --duration 20s
scripts/benchmark.sh ./checkoutdb -- --skip-audit --rate 250000 --warmup 3s --ramp-up --duration 20s
./checkoutdb scenario failover/kill-order
./checkoutdb scenario failover/pause-order
```

| | 665f19a | b4f6de7 |
|---|---|---|
| Nodes' cores at 15,000/s | 1.42, 1.28, 1.13 | 1.34, 1.40, 1.27 |
| p99 at 15,000/s, ms | 20.5, 19.5, 18.9 | 20.0, 20.2, 19.7 |
| Nodes' cores at 250,000/s | 11.6*, 10.3, 9.7 | 10.6, 10.8, 10.5 |
| p99 at 250,000/s, ms | 52.7*, 30.0, 29.4 | 30.5, 35.3, 31.2 |
| Longest wait after a leader's kill, ms | 105, 102, 80 | 79, 91, 89 |
| Longest wait after a leader's pause, ms | 254, 268, 247 | 283, 255, 261 |

The same with a later commit, on another such machine, where both commits were slower, and became slower over the series. Runs marked * had 3 to 17% steal time.

| | 665f19a | 60e3589 |
|---|---|---|
| Nodes' cores at 15,000/s | 2.09, 2.22, 2.67 | 2.56, 2.65, 2.81 |
| p99 at 15,000/s, ms | 42.0, 47.1, 53.8 | 57.3, 66.6, 54.8 |
| Nodes' cores at 250,000/s | 13.8*, 12.3*, 12.2 | 13.5*, 13.5*, 12.8 |
| p99 at 250,000/s, ms | 5,046*, 73.7*, 58.9 | 89.1*, 75.8*, 80.9 |
| Longest wait after a leader's kill, ms | 141, 114, 123 | 142, 103, 173 |
| Longest wait after a leader's pause, ms | 353, 355, 297 | 333, 305, 304 |

And with the last commit that changed the product, on a machine like the first. The steal time was at most 0.5%, except in the runs marked * (8.6 and 2.2%).

| | 665f19a | db2389e |
|---|---|---|
| Nodes' cores at 15,000/s | 1.29, 1.20, 1.29 | 1.38, 1.23, 1.34 |
| p99 at 15,000/s, ms | 20.2, 19.5, 19.7 | 20.2, 19.5, 20.2 |
| Nodes' cores at 250,000/s | 11.0, 10.0, 10.8* | 11.3*, 10.7, 10.7 |
| p99 at 250,000/s, ms | 44.5, 30.5, 97.3* | 36.9*, 31.2, 31.0 |
| Longest wait after a leader's kill, ms | 87, 89, 90 | 96, 81, 90 |
| Longest wait after a leader's pause, ms | 275, 251, 273 | 283, 256, 256 |

These workloads have no declines, which now take [one more round trip](../../bugs/commit/decline-after-disconnect.md).
An earlier series, of d868bcf, had 9 to 39% steal time at 250,000/s, and neither commit held that rate.

**Bounds.** 7f27089 committed 15,000 checkouts/s for 30 minutes on a busy machine, with a node's restart every two minutes. There was no error, and the audit of 27 million orders was clean.
In samples a minute apart, a node had at most 715 MiB and four files in its log directory. With `ulimit -n 2000`, which [allows 500 open sstables](../../bugs/storage/sstable-descriptors.md),
the most descriptors of a node stayed between 609 and 624 from minute 13 on, while its sstables grew from 516 to 876. With the default limit of 1,500 sstables, an earlier run had ended at 985 descriptors.
