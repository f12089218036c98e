# The order groups' CPU time in a sale

**Problem.** In [a sale without one zone](sale-in-zone-failure.md), an order node spends 24 µs per cart, and has 8.3 at the goal. The paths of holds, expiries, refunds and declines had never been tuned.

**Result.** They now take about 3% less of the node. **No factor is left in them:** all coordinators and participants together are 39% of the node, and the profile is flat.

Figures are shares of the three order nodes' samples in `perf`, one profile of 8 s and about 30,000 samples per build, at 30,000 or 38,000 carts/s without profile-guided optimization.
The machine was shared, with at most 0.5% steal time. Unchanged functions vary by a tenth between runs, which exceeds the whole gain, so no end-to-end gain was measured.

## Changes

| Change | Before, % | After, % |
|---|--:|--:|
| The end of a hold reads two rows instead of three, since the customer's row shows that the hold is active. Its read is reused, and its plan decodes no hold. | 2.75 | 1.76 |
| Only the records of holds prefetch their customer's counter | 1.07 | 0.69 |
| The gate searches up to 512 unwitnessed writes without a map, and the locks use `hashmap` | 1.33, and 0.2 to 0.6 | 1.32, and 0.35 |
| Allocations: a reused `HoldReference`, presized encodings, one object per index query. This overlaps the rows above. | 7.4 with the collector | 6.5 |
| Expiries are read every 40 ms instead of 10, alone | 2.57 | 2.45 |
| That, and an abandoned page continues where it stopped | 2.57 | 1.95 |

The longer interval delays an expiry of a steady stream by 15 ms on average, of a promised 1,000. Above 2,000 expiries/s per group the pacing already does that.
A request to end a hold that has already ended now also needs its customer's row, and one for an active hold no longer needs the row of its state.

## What failed

| Attempt | Before, % | After, % |
|---|--:|--:|
| Reusing the transactions of declines. It saved 60% of their allocated bytes, but was safe only under five conditions in three packages, so it was dropped. | 0.68 | 0.65 |
| Prefetching the gate's held responses | 0.31 | 0.32 |
| Prefetching a participant's next decided prepares | 0.46 | 0.52 |

- The longer interval first gained nearly nothing: a page of more than about 20 holds exceeds the budget of an inline read, so that much was read twice.
- The gate's maps looked like 0.7% in a profile of 1,500 samples. Most of its time is cache misses on what it releases.

## What remains

At 38,000 carts/s, before the change of the expiries:

| Part | Share, % |
|---|--:|
| Admitting and starting requests | 8.0 |
| Participants' apply and queues | 6.5 |
| Point reads, half of it in files | 5.6 |
| Votes, liveness replies and witnesses | 5.3 |
| Adding records, with the prefetch of counters | 4.5 |
| Answering applied decisions | 2.1 |
| Expiries | 2.6 |

Both tables of holds cost about 5% of that, with their reads, scans and writes. These designs were not built:

| Design | Estimated gain, % | Why not |
|---|--:|---|
| A leader caches its active holds | 0.6 | It must still [probe the customer's row](../../bugs/storage/end-of-hold-needed-lost-row.md). |
| No probe if the counters show that the hold is its customer's only one | 0.7 | A replica without counters would still read the row, so the check would be weaker. A flag in the log would fix that, for a new command. |
| A heap of expiries instead of the scan | 1 | A new leader needs the scan for inherited holds, which is when the capacity matters. |
| Active holds in memory on every replica, written at checkpoints | 3 to 4 | Every read, repair and export would have to merge them. |
