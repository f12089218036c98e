# A queue that was only busy suspended the deadline of its expiries

**Found by** an independent tester (a model), as [late expiries of bundles](expiries-or-declines-starved.md) at 30 ms between zones, against P33. It is part of the known issue `slow-link-expiries`.

**Cause.** Expiries lost their deadline once a queue had not been empty for 700 ms. In a trace, queues stayed occupied for up to 2.8 s while batches kept giving units to their debits.
Before a83a2637, a queue with expiries of bundles always kept the deadline.

**Fix.** The deadline lapses only if, in addition, one debit has been queued for 700 ms, or the queue's `drainTime` is that long.

**No answer can become wrong.** `mustDrain` is true in a subset of its former cases, and decides only when a queued expiry is voted on again. That already happened at its deadline in a queue's first 700 ms.
Each vote still comes from the row's bounds at that moment, which include every reserved credit. No message or log entry changes.

Means per seed in the simulator, with the number of seeds in parentheses. Delays are its `LinkDelay`. The first load is `runShoppers` with 50 customers, the second `runHoldLoad` with two SKUs.

| Option | 20 ms: late expiries; holds without an outcome | 40 ms: the same |
|---|---|---|
| Before | 3.28, at most 40; 0.06 (300) | 16.6; 0 (64) |
| The deadline never lapses | 0; 0.75 (24) | |
| It lapses after 1.5 s | 0.92; 0.67 (24) | |
| The coordinator never delays a release behind a debit | 3.17; 0 (24) | |
| An expiry that blocks its customer's commit also aborts after its timeout | 3.33, at most 8; 0 (24) | |
| Only the oldest debit's age counts | 0.43; 0.09 (110) | 13.4; 16 in one seed (64) |
| The last two together, with a later abort | 0.34; 0.05 (110) | 11.7; 16 in one seed (24) |
| **The oldest debit's age, or `drainTime`** | 0.27, at most 11; 0.06 (201) | 15.4; 0 (64) |

With one SKU at 40 ms, 11.0 were late before and 11.7 after (24 seeds). The latency of decisions cannot replace `drainTime`: its ranges at 20 and 40 ms overlap.

Real processes showed no gain, since `bundles_of_one_group_expire_late.py` had no late hold and no 503 in either build. They ran alternately on four cores of a busy machine.

| Load | Longest request before, s | After |
|---|---|---|
| `ZONE_RTT=30ms` | 1.6, 1.1, 1.1, 1.3 | 1.2, 1.0, 1.1, 1.3 |
| `ZONE_RTT=40ms STOCK=60` | 1.6, 2.0, 1.5 | 2.0, 3.4, 1.9 |

In one run at 30 ms, 67b5aa4f had 42 of 1,910 holds late, and a request of 3.4 s. So the regression was against a83a2637's parent, not against that release.
`stockcheck --strict` accepted 980 histories at 30 ms and 1,590 under faults, and `undrained_queue_starves_expiries.py` passed.

**Cost.** Buyers of such a SKU can wait for further batches, as at 40 ms above. The shoppers, who wait for each answer, sent 1.4% fewer requests.

**Open.** 15 of the 201 seeds still have a late expiry, against 186 of 300. Slower links are no better, and holds that span inventory groups never lost their deadline, so their 503s remain.

**Tests.** `TestExpiryKeepsDeadlineWhileDebitsLeaveInTime`, and `TestBundlesOfConcurrentCustomersExpireLateAsExpected` (sim), whose first seed had 35 late expiries.

**Kept, with mixed results.** [An independent tester](../../experiments/testing/review-of-expiry-and-proxy-fixes.md) measured no net gain on real processes: fewer late expiries at 40 and 50 ms, but more 503s for bundles at 50 and 60 ms, within a large spread.
It stays because the simulator's gain is at 30 ms, where no run had a 503 with or without it.
