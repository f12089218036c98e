# Did leader placement make an overload worse?

`scenario retries` had committed 144% of the sustained rate before leaders followed load, and 46% afterwards; `overload` 92% and 18%.
But each run had measured its own capacity, so the later ones were offered 40 to 50% more.

Both builds then ran with `--capacity 50000 --accounts 300000`, at the same time, each on 16 cores of a shared host. One run each; steal time was at most 0.6%.

| | 33ccfee | With placement |
|---|--:|--:|
| `retries`: timely commits, of the rate | 6% | 11% |
| `retries`: highest p99 from 2 s after the last retry | 49 ms | 356 ms |
| `retries`: last retry after the overload | 19.9 s | 14.5 s |
| `overload`: commits, of the capacity | 4% | 19% |
| `overload`: normal p99 after | 7 s | 7 s |
| `overload`: p99 of the generator's own delay | 4.3 s | 2.2 s |

These runs show no loss of goodput, and both builds miss 85% and 70% by far. The generator shared the cores and fell seconds behind in `overload`,
so the next measurement needs it on its own cores.
