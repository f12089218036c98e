# Review of the speed-ups of storage and expiries

By an independent tester (a model), of 4b6847b0 to c5467e0d in `internal/storage`, `internal/core/commit`, `internal/node` and `internal/tools/csvimport`.
The cases are in `e2e/cases/`, and ran on unchanged programs on two cores of a shared machine. No run lost data or units, or gave a wrong answer.

## Finds

| Case | Symptom | Runs | Cause | With dfd16a3d |
|---|---|---|---|---|
| `core/undrained_queue_starves_expiries.py` | No hold of a SKU expires while shoppers at their purchase limit request its last unit: up to 12.9 s late, until the load ends | 3 of 3 at 30 ms between zones; once each at 10 and 2 ms. None in the control or with 4b6847b0 | a83a2637: under `mustDrain` an expiry had neither a deadline nor a rank | At most 0.67 s in 5 runs |
| `core/bundles_of_one_group_expire_late.py` | With concurrent requests per customer, up to 5% of the holds expire late, by up to 2 s | 3 of 3 at 2 ms. None in the control, with 4b6847b0, or in a build without 3b07b13a | The customer's next hold has the last unit and waits for the expiry. 3b07b13a postponed the stall that ends this | None at 2 and 10 ms. With `ZONE_RTT=30ms CUSTOMER_COUNT=100`, 6, 0 and 1 of about 1,850, by up to 1.3 s; 4b6847b0 had none in 3 runs |
| `operator/import_reads_product_names_as_dates.py` | A file without dates is refused for "4 Outdoor 30 L dry bags" in a discounted row | 5 of 5 files. None in the control or with 4b6847b0 | ebfdfa91: a month's prefix and a two-digit year match anywhere in any cell | Not affected by it |
| `core/slow_order_set_delays_other_expiries.py` | An order set whose messages take 300 ms longer makes the other set's holds expire up to 2.5 s late | 5 of 6, and 4b6847b0 too, so it is no regression. None in the control | By the code: the queue drains only as fast as its slowest coordinator, and `mustDrain` suspends the deadline | 2 of 2 |

## Without a find

- `operator/mixed_block_formats_under_faults.py`, once: 6,400 orders of up to 100 lines and the model-checked load, through an upgrade from 67b5aa4f, a rollback, `finalize-upgrade`, damaged sstables, empty disks, a resize, a restore and a salvage.
- `bench` wrote 420,000 orders on 67b5aa4f and 570,000 after the upgrade, with replays, reads and holds, while leaders were killed and three returned with empty disks. The audit was clean, and no node ended above 430 MB.
- `check` ran three times under kills, pauses and partitions of leaders. `bench` expired about 27,000 holds of six sold-out SKUs and others, together or continuously under failovers.
- `operator/operator_sequences.py` ran three resizes and a recovery of the majority.

## Changed tests

| Test | Verdict |
|---|---|
| `TestLongSnapshotTransferEndsWithRecentCheckpoint` | As strict. The smaller files gave only 39 of the required 40 checkpoints, and 120,000 orders restore that precondition. |
| `TestFormatsAreFrozen` of replication | As strict. Both requests keep their stored bytes. 67b5aa4f's handler ignores the further fields. |
| `TestExpiriesOfBundlesStarveDeclinesAsExpected` | It still shows the issue, and the new test at 40 ms is stricter. But one of three seeds still leaves 76 holds unanswered at 60 ms, and neither test checks lateness. Of about 400 expiries, 7 to 20 are late at a `LinkDelay` of 40 ms and 22 to 73 at 50 ms, where the earlier queue had at most one. That queue left about 200 holds unanswered. |
| `TestSlowCoordinatorLeavesNoCartWithoutOutcome` | Weaker since dfd16a3d: 300 ms instead of 450. The new expected failure checks a percentile, not the missing outcomes. |

## Leads without a run

- Huge pages and read-ahead under a cgroup's memory limit, and read-ahead of files that exceed the page cache.
- The checkpoint request between releases on rolled-back disks, and `first-creatable-group` after a crash between the creations of two groups. Both were only read.
- False `out_of_stock` was checked only by `check` and `bench`, not by a checker of this review.
