# Third test of the operator's tools

An independent tester, a model, ran unchanged builds of 0fcbc3bd and 67b5aa4f, with one process per node, for about 40 minutes on four cores of a busy host. The causes come from reading.

**Result: three defects, all with rare triggers and all also in 67b5aa4f. Plain use and ordinary faults lost no write and gave no wrong answer.**

The scripts are in `e2e/cases/operator/`. Run one as `BASE_PORT=n python3 -B CASE.py BINARY [--control]`. Each docstring names its other variables.

## Finds

| Script | What happens | Cause | Runs; 67b5aa4f; control |
|---|---|---|---|
| `second_restore_keeps_overdue_holds.py` | A cluster restores an empty backup, and then one with an overdue hold. After a leader change the hold never expires, and buyers get `out_of_stock`. `status` and `audit` pass. | `StartRestore` keeps the `holdsActiveFrom` that the first restore has logged. | 2 of 2; 1 of 1; 0 of 2 |
| `salvage_voids_order_after_recovery.py` | `recover-quorum` gives up three disks of each database. One is found later, with an acknowledged order in its tail. Beside a dump or a backup from after that command, `salvage` reports the order as `record_voided`. | Only `overwritesTail` checks for the command's gap in the terms. `lacksCommitsFrom`, `hasResolved` and the backup's boundary do not. | 5 of 5; 2 of 2; 0 of 2 |
| `salvage_prefers_backup_after_recovery.py` | After the same loss, `salvage` keeps an order at a patched price, but takes the earlier price from the backup. It reports `attributes_chosen` instead of refusing. | `mayPrecede` orders a write before a point across that gap. | 2 of 2; 1 of 1; 0 of 2 |

04e651a7 and cb39ab8f fix them: each case passed once on 8a22b853, the second also with `--backup`.

## What held

| Script | Coverage |
|---|---|
| `mixed_release_sequences.py` | 16 sequences with 161 steps on nodes of both releases: rolls in both directions, `finalize-upgrade` beside paused nodes, rotations of keys and tokens, resizes, deletions, replacements, `recover-quorum`, restores, moves and salvages. A model predicted every answer. Later sequences added exports, a gateway, feed consumers with lasting cursors, `check`, and a comparison of all replicas' dumps. One more, with three resizes, passed on 8a22b853. |
| `operations_during_sale.py` | 22 steps while SKUs sold out and their holds expired: audits, backups with pruning and restores, stopped writes, resizes, moves and salvages. One run ended at a refusal of `resize` for a killed spare, and one at the last lead below. |
| `members_absent_through_resizes.py` | Two nodes of 67b5aa4f missed three resizes and the finalization, became spares, and served again. One run. |
| `salvage_of_damaged_disks.py` | Six salvages of damaged disks beside a lagging, intact one equalled the model. |
| `alerts_through_operations.py` | Prometheus had the expected alerts in seven states. One run, after one whose list wrongly expected `NodeProblem` beside a dead replica set. |
| `resident_memory_of_operations.py` | With a limit of 512 MiB and 10 million accounts, no node exceeded 437 MiB of anonymous memory in a sale, a recovery, a backup, a restore, an audit or a resize. One run. |
| `mixed_block_formats_under_faults.py` | All 14 steps passed with the budgets of a 64 MiB limit. One run. |

Both memory runs used `with_memory_limit.sh`, which only mocks the cgroup's files. No kernel enforced a limit.

## A documented loss

With `ALL_WRITES=1`, `salvage_of_damaged_disks.py` lost creations or a patch in 2 of 6 salvages. The only dump with those entries had their keys in a damaged range, and `dump` omits such keys even if its log writes them.
The report does not name a lost account without records.

## Untried leads

- A real cgroup, in which the page cache and huge pages count too.
- An order group with holds keeps 2 MiB of counters, which no budget covers. That could matter with hundreds of groups on a node.
- A restore that continues with another point of equal content, which can give the groups different `RestoredTerm` values.
- A return to a copy from before `finalize-upgrade`, beside a spare that has the later version.
- Wrong clocks around a restore or a resize, and API TLS during the sequences.
- The audit at the end of `bench` fails with 410 at a resize's cutover, while `audit` starts again. This was seen once.
