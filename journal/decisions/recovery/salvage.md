# Salvage offline instead of serving after a loss

## Problem

`trust-disk` let a group serve without writes that its peers had. Each later refund, retry and restore then had to know what was lost, from
records of attempt ranges. Four known bugs came from those records: a refund restocked a lost sale, a lost refund's retry restocked twice, a record
outlived the rollback around a restore, and the second release's losses had no record at all. Each fix had added a case.

This replaces the designs in [refund-restocked-lost-sale](../../bugs/recovery/refund-restocked-lost-sale.md),
[lost-refund-restocked-twice](../../bugs/recovery/lost-refund-restocked-twice.md),
[restore-loss-outlived-later-attempt](../../bugs/backup/restore-loss-outlived-later-attempt.md) and
[audit-after-accepted-loss](../../bugs/tools/audit-after-accepted-loss.md).

## Decision

`dump` exports a stopped node, and `salvage` merges dumps and backups into a backup for a new cluster. Charges, refunds, balances and stock are derived
from the order records, so the result has no loss to remember. Repair in place was not built: it is a write in several steps that a returning disk can roll back again.

| Question | Chosen | Rejected |
|---|---|---|
| How a dump applies the log | The group's own state machine, as a follower, on the checkpoint plus a map of later writes | A second decoder of log commands, which would drift. `state.MemoryStore` as the overlay, whose insertion is linear. |
| Where a dump gets group IDs and slots | A copy of `cluster.toml` in the data directory, or `--config` for older disks | Guessing them from directory names: a coordinator's metadata cannot be parsed without its number of peers. |
| Whether a row has a deposit | Participants store each transfer's record. `Supplied` is corrected by the transfers that its copy lacks. | Deriving `Supplied` from the order log, which has no initial quantity, and may itself have lost the deposit. |
| Where stored transfers begin | Each stream remembers its last transfer without a record. Later ones must be in the table. | A log command at the upgrade, or a flag in each record. Neither is needed, because any upper bound is valid for its replica. |
| What two histories are | Each copy has records or charges that the other lacks | Contradicting log positions. A rolled-back group elects a leader before it learns of its loss, so the ordinary case would be refused. |
| Which patch is the latest | That of the copy whose history contains the other's last write. Otherwise the operator chooses. | The highest version: versions are random. A counter in their high bits would not order earlier releases' versions, and would leave fewer random bits. |
| ETags | New for every SKU | Keeping them. A patch that all sources lost has already replaced the stored one. |
| A prepared transfer without a decision | Listed, not applied | Committing it: the vote is not stored, and the attempt may have been aborted. A resend with its key is safe. |
| Memory | One external sort by slot, a merge of each slot in memory, and one sort into attempt order | Output by slot range, which would leave the restored record files overlapping for ever, since they are never merged. |

## Wrong guesses

- I assumed that the order log has the rows of `CreateAccounts`, and derived initial balances from it. The randomized test passed, because its model shared the
  assumption. The release fixtures failed at once, with initial balances reported as unexplained: the record names only the attempt. An initial quantity now comes from a row, and an older backup checks it.
- The first version compared copies of the first release by index alone, because their checkpoints have no terms in the chain. A deposed leader's longer log would have replaced its successor's. Review found it, not a test.
- The randomized test did not notice when a damaged copy was allowed to replace an intact one, because it always paired them at one position. A directed test covers that now.

## What stays unknown

A transfer of an earlier release has no record at its participant. Positions, recorded losses, an older backup and the missing charges of the same term settle most.
The second release's fixture has one that nothing settles: a deposit between the last kept charge and the first lost one. It is listed, and the balance stays 5 short.
If an order group lost such a transfer, its key is gone, and a retry applies it again.

## Measurements

One run each, with `GOMAXPROCS=4` on a shared VM with 32 vCPUs and a load of 13 to 20.

| Step | Time | CPU | Peak memory |
|---|--:|--:|--:|
| `dump` of an order node with 4 million orders, five nodes | 8.9 to 10.4 s | 8.2 to 9.3 s | 232 MB |
| `salvage` of ten such dumps, with sort buffers of 64 MiB in one goroutine | 62 s | 80 s | 363 MB |
| The same with buffers of 16 MiB, four sorted in parallel, and a comparison that returns early (not measured apart) | 29 s | 59 s | 434 MB |
| A generated backup of 30 million orders and 5 million accounts, with 100,000 lost charges; 1.1% steal time | 236 s | 421 s | 517 MB |

Sorting took 41% of the first version's CPU time. The merge of the slots is still one goroutine.
