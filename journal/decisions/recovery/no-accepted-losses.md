# No group serves after a known loss

**Problem.** `trust-disk` let a group continue without writes that its peers knew. The order group logged each such loss with a range of attempts,
and refunds, card checks, `audit`, backups and restores all interpreted those records. Each fix added a case, and four wrong answers remained: a
refund restocked a lost sale, a lost refund's retry restocked twice, two rollbacks around a restore withheld stock, and a lost charge's
authorization paid again. The records could not be made complete, because they are writes too, and a returning disk can roll them back.

**Decision.** A mismatch lasts until the latest disks return. The other ways out are offline: a backup, or `dump` and `salvage`. Consent, loss
records, short-log reports and all their interpretation are deleted. The two lists stay as opaque state for `salvage`.

## Clusters that have already accepted a loss

| Option | Result |
|---|---|
| Keep interpreting the records | Keeps the wrong answers. |
| Refuse to start | Loses reads and `backup`. |
| **Serve reads and replays; refuse writes with `salvage_required`** | Chosen. One replicated flag, which each group passes to its peers. |

## Losses that no release recorded

The second release made the digests equal and kept no record, so only the rows show its losses. None of the rejected options was built.

| Option | Why not |
|---|---|
| An upgrade note that requires `audit` | A cluster that skips it answers wrongly. |
| Search the customer's old orders for each card checkout | Disk reads on the checkout's path, forever. |
| Index the old authorizations in the order group | Fixes cards only. A refund of a lost charge would still need the payment group's check of each charge, and the cluster's backups could not be restored. |
| Compare stock with orders too | Needs a cut across all order groups, so all writes would wait. |
| **Compare orders and refunds with charges, once** | Chosen. It is the check that `restore` makes of a backup. |

Each side sums hashes over the attempts of earlier terms, which cannot change, so the scans run beside other writes. Card checkouts and refunds wait
for the result, since only their outcomes depend on old charges. A new cluster runs the same code on empty stores, so there is no upgrade flag.
With 4 million orders of the third release in the page cache, the first card checkout was answered 1.7 s after the start, and the first other one after 1.3 s (one run).

The stock is [now compared too](stock-verification.md). No disk has evidence of an unrecorded loss of only deposits, withdrawals or adjustments.

**Wrong guess.** Deleting the payment group's check that a refunded charge exists looked like part of deleting the loss records. It read no record, and was the only protection
of clusters with an unrecorded loss: without the comparison, their refunds would have created money again.

**Tests.** `TestClusterWithAcceptedLossOpensOnlyForReadsBackupAndSalvage` opens clusters of the second and third release. Without the comparison, the used
authorization gets 201 there.
