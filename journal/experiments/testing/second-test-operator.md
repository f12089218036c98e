# The operator's tools, tested in random sequences

**Problem.** Earlier tests compared rows before and after one command. None followed clients' histories through chains of restores, salvages, resizes and recoveries.
A model that wrote none of the product tested 67b5aa4f, and 47213b0 as the earlier release, on unchanged binaries with one process per node. The causes below come from reading.

**Result: four defects, and no lost write or wrong answer to a client.** The first makes backups unrestorable in plain use.

The scripts are in `e2e/cases/operator/`. Run one as `BASE_PORT=n python3 -B CASE.py BINARY [--control]`. It uses 150 ports, and exits with 1 if the bug shows, 0 if it does not, and 3 if the set-up failed.

## Finds

| Script | What happens | Cause | Runs; control |
|---|---|---|---|
| `idle_backup_after_resize_is_unrestorable.py` | After a resize, an order group has no write between two backups. The second repeats its charges, and later ones reuse them. All exit 0, but `restore` refuses them, also in a move. `salvage` accepts such a point. | `ExportBranches` drops an empty range whose start is the cursor, and reads the next range from that cursor. It takes a group with two predecessors, as after the default growth to 20 nodes. | 3 of 3; 0 of 3 |
| `move_fails_beside_replays.py` | `restore --retire` says "may have taken writes" if replays read cold sstables during the last backup. About one backup in eight had it. | `recordPositions` samples `PendingCount` once, and that includes lookups of stored outcomes. | 3 of 3; 0 of 1 |
| `automatic_restart_loses_sigterm.py` | A node keeps running after a SIGTERM that arrives just before its restart for a resize. | `replaceProcess` follows the last check of the context, and `exec` discards a handled signal. | 4 of 4; 0 of 2 |
| `killed_restore_loses_permit.py` | A `restore` that is killed just after it has removed `bootstrap.permit` needs `--confirm-disks` to continue. | `SaveBootstrapRecord` removes the permit before it writes the record. That is the safe order, but the manual promises that a repeat continues. | 3 of 3; 0 of 3 |

Random sequences found all but the second. With one client and five backups, the second showed in 1 of 3 runs, and its control in 0 of 2.
568cc64a fixes the first: the case passed on 13d642f5, and so did a backup into a directory that already had a defective point (one run each).

## What held

`operator_sequences.py` runs the commands under load, or on an idle cluster. Each client of `history_checker.py` owns its customers and SKUs, so a model predicts every commit and decline.
After each step, it compares balances, stock, prices, orders, charges, holds, replays and each customer's feed, and runs `audit`. A restored point must be a prefix of each history, in real-time order.

67 sequences ran over 470 steps, with about 119,000 writes and 62,000 replays, and 60 passed. Four ended at the finds above, and three at a port that a leftover node of the harness held.
After the first find, backups of resized clusters went to new directories (`FULL_BACKUPS=1`), so incremental ones after a resize had little coverage.

| Step | At least |
|---|--:|
| Salvage and restore: with missing disks, partitions before the crash, old dumps, backups and ancestors, or only an old copy of one database | 71 |
| Resize, 31 of them overlapped by a backup, restore, move, dump, salvage or cancellation | 85 |
| Restore of a point that was taken beside kills and pauses | 36 |
| Move, with killed commands, and clients that use both clusters | 26 |
| `recover-quorum` and then a backup: up to two members per role after a power failure; three idle members | 21; 22 |
| Upgrade from 47213b0; a move within that release before it | 27; 15 |
| Replacement by a spare | 6 |

These passed once each, with scripts that were not kept:

- Five backups into one directory across a growth and a shrink, with 160,000 orders; their restore, and a salvage without corrections.
- `recover-quorum` with a real loss in both databases. The earlier point became `divergent`, `restore --retire` refused it, the old cursor got 410, and `salvage` reported two histories.
- A restore into a bootstrapped cluster, with a feed cursor and a backup from before it.
- `explain` with 23 unusual keys and customer IDs. Its text omits `refunded_amount`, so a partly refunded order looks unrefunded.

## Untried leads

All are from reading.

- `mayPrecede` ranks a backup from after `recover-quorum` above a given-up disk, so `salvage` may drop that disk's acknowledged patch as `attributes_chosen` instead of refusing.
- A restore that continues with another point of equal content can give the groups different `RestoredTerm` values. `salvage` uses the highest, and may then count a lost transfer as applied.
- The restore of an empty backup logs `HoldsEnded`. After a second restore into that cluster, a new leader may skip overdue holds.
- `audit-merge` does not check that its shards have the same cluster and groups.
- `restartProcess`, which follows a store's repair, checks for no signal at all.
- Copies of the configuration directory, `--confirm-disks` with replaced disks, wrong clocks and `finalize-upgrade` were read or skipped, but not run. `prune-backups` was only read.
