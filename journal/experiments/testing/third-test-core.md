# Third independent test: the core as clients see it

An independent tester, a model, ran the unchanged binary of 0fcbc3bd on four cores of a busy machine, for about 45 minutes. The previous release is 67b5aa4f.
No acknowledged write was lost or applied twice, and no answer was wrong. Two scripts in [`e2e/cases/core`](../../../e2e/cases/core/README.md) show delays. Their causes come from reading.

## Finds

### 1. Expiries delay bundles that span inventory groups (a regression of 96ac97c7)

`expiries_delay_bundles_across_groups.py`. There is no fault. Shoppers hold one to three of four SKUs with 100 units each, in two inventory groups, for 1 or 2 s.

| Holds per second, round trip between zones, customers | This build | 67b5aa4f |
|---|---|---|
| 1,500, 2 ms, all new | 5 to 7% answered after over 1 s, up to 2.8 s, in 3 of 3 runs | None, in 2 runs |
| The same with one inventory group (control) | None, in 2 runs | |
| The same at 96ac97c7, and at its parent | 6%, and none | |
| 400, 10 ms, all new | 7% | None |
| 400, 2 ms, 200 | 314 responses with 503, and 22 late expiries | |
| The same, with both clusters on the four cores | 1,954 with 503, answers after up to 17 s, and 49 late expiries | 5, 6.6 s and 196 |
| 4,000, 2 ms, all new; six SKUs in three groups | 22% after over 1 s, 14 with 503, and 9 late expiries | 12%, 593 and 315 |

The known issue `slow-link-expiries` expects such effects only from 30 ms on. The last two rows show what the commit gains.

An expiry prepares all its groups at once. It is reserved where the queue has drained, and stays pending there while it waits up to 700 ms in another group (`scheduler.MayWait`, `participant/expiries.go`).
Meanwhile the first SKU can decline nobody, and the bundles that wait for it keep units of the other group reserved.

### 2. A waiting checkout keeps its hold from expiring (also in 67b5aa4f)

`parked_checkout_delays_expiry.py`. One of two payment sets is down, and a client repeats a hold's checkout for 15 s. The hold ends 16 s late, and a customer of the healthy set gets a stored `out_of_stock` for its unit.
That showed in 2 of 2 runs, and in 1 of 1 on 67b5aa4f. Without the checkout, the unit returned and was sold. The API reference excuses a late expiry only if the payment database is down.

The parked checkout keeps the hold's lock, although it can no longer commit. Only `planTransaction` calls `deferLateCheckout`.

## What held

| Check | Size |
|---|---|
| `historycheck`, the first tester's checker, extended by rolling upgrades and returns to 67b5aa4f, `finalize-upgrade` under load, sell-outs, stopped writes and the outage of a replica set | 17 runs, 1.04 million requests and 566 faults. They had resizes before and after the finalization, 25 gateways of mixed releases, 100 ms between zones, and batches of up to 900 items. One object's search was inconclusive. |
| `hold_races_model_check.py`: checkouts, releases and refunds that race with bursts of up to 15,000 expiries, with purchase limits | Seven runs of this build with faults, 450,000 requested holds and 82 faults, including resizes and backups |
| `stopped_writes_model_check.py` | 8,532 writes that got `writes_stopped` in 13 stops, beside faults. None took effect. |
| `sales_without_zone_model_check.py` | Eight sales after restarts and pauses, while a zone stayed down |

`historycheck` still detects its planted errors. `holdcheck` detects a build that expires holds which ended after their page was read.

Two alarms came from the harness. One batch exceeded 1,000 items, and the record passes without it; that run is counted above.
In two runs on saturated cores, `holdcheck` got few answers for up to 73 s. Its own process then used the most CPU time, and it had no limit on connections. It has one now, but those runs were not repeated on shared cores.

## Untried leads

- Writes need recent clock readings of a majority. With a zone down, a follower that acknowledges entries but applies them over 3 s late might stop all writes.
- A release that waits for a failed inventory group keeps the hold's lock too, and so delays a checkout that needs no inventory.
- `resize` refused four times with "does not answer", about 10 s after an earlier resize with a short retention or soon after a restart. Presumably it met the automatic restarts.
- Find 1 at 15,000 carts/s, with more cores.
- Wrong clocks, TLS, the loss of unsynced writes, and holds across a restore.
