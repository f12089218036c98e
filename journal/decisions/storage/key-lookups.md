# Key lookups as orders accumulate

**Problem.** The cost per checkout should not grow with the stored orders. `BenchmarkGrowth` is an order node that leads four groups. It showed that one
thing does grow, and on the leader's own thread: a new key is looked up in the filter of every file. There were 15 to 31 files, not the expected 10, because
files of unequal sizes need seven to total six times the largest, and a paced merge keeps its inputs for half of the time.

| Option | Verdict |
|---|---|
| One filter for the whole table, as in format 1 | It doubles the filters' memory, or makes each replay read every file, and it must be rebuilt as it grows. |
| A ratio of 2 everywhere | 6.9 rewrites instead of 3.5, on five replicas. |
| **A ratio of 2, at 8 times the write rate, only on the replica that reads the table** | Chosen. At most 11 files instead of 22 over 5,000 checkpoints. A new leader starts with the old number. |
| That speed for all index merges | Committed and undone. All replicas merge together, so by calculation it was a burst of 500 MB/s at 550,000/s. |

A hash's partition is now interpolated instead of searched, and a merge's output loads its filter although its inputs still fill the budget.

## Results

Single runs on a machine with a load average of 25 to 70. The first two columns are elapsed time and the others CPU time, in ns per checkout.

| Million orders | Lookup before | Lookup after | Second run: lookup | All work | Writes alone, as a reference | Peak MiB |
|--:|--:|--:|--:|--:|--:|--:|
| 24 to 30 | 668 | 453 | 533 | 1,420 | 120 | 407 |
| 48 to 60 | 1,147 | 561 | 691 | 1,766 | 110 | 532 |
| 120 | 1,355 | 661 | 960 | 2,148 | 111 | 761 |
| 180 to 192 | 2,612 | 1,033 | 1,134 | 2,471 | 112 | 1,091 |
| 240 | | 1,154 | 1,311 | 2,763 | 118 | 1,219 |

The second run's machine was busier. A limit of 6 GB of disk ended it at 240 million, with records that compress to a few bytes. The longest `Poll` took 0.5 ms.

**The cost is not flat, but logarithmic:** ten times the orders add 1.3 µs on the leader, of about 40 µs on all nodes. Three quarters of a lookup are cache misses, in
about eight filters and two write buffers, and an eighth is false positives. Memory grows by 3.7 MiB per million orders, which extrapolates to 1,450 MiB
at 300 million, before the log and the API. From about 350 million, the largest filters are read through the page cache.
