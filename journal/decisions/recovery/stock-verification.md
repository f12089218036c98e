# The one-time comparison includes the stock

It extends [the comparison of orders and charges](no-accepted-losses.md), which had rejected this because it needs a cut across all order groups.

**Problem.** With two replica sets, an inventory group can return to old disks while an order and its charge survive. The first release did not notice that, and
the second accepted it without a record. Clusters that were made so with both programs had three orders of ten tents and a stock of eight.
After the upgrade, a checkout of eight got 201. Only `audit` showed the loss.

## Options

| Option | Result |
|---|---|
| The stored commit digests | No evidence. The first release has none, and the second made them equal when it accepted the loss. |
| A digest per order group, as for charges | A SKU's row has only totals, and does not say which group's orders took its units. |
| `audit` in the background | It sells the excess until the result. |
| Compare beside new sales, and subtract those | Each replica would keep a weighted sum per coordinator, on the checkout's path. |
| Only in upgraded clusters | A group of the first release without orders looks new. If groups disagreed, a sale would disturb the scan, and a sound cluster would need salvage. |
| **No order group sells until every inventory group has stored its result** | Chosen. The wait is the cut. |

## Design

For each SKU, `supplied - written_off - stock` equals the units of its unrefunded orders. Both sides sum these with an odd hash of the SKU as the weight, modulo 2^53.
A difference in one SKU always shows, and several cancel out only by chance. The existing scan of an order group computes its share, and reads the order of each refund,
because earlier refunds have no lines. An inventory leader scans its rows once it has every group's share, and their earlier terms are resolved.

It logs a match before it answers. One order group can then sell while another still asks, and a later leader must not scan again.
A difference gives `salvage_required`. Catalog writes and adjustments keep the sum, but adjustments wait too, because one could remove units that do not exist.

**Cost.** Checkouts from a balance now wait for the comparison, like those by card, and it needs every group. That happens once per bootstrap, upgrade and restore.
The time of the extended scan was not measured. A verified cluster tests one flag per transaction, as before.

**Wrong guess.** A restore seemed to need nothing, because it compares a backup's orders and charges itself. A cluster that had been bootstrapped and verified
while empty then sold the excess of a restored backup. The end of a restore now clears both results.

The first version also read a refund's order by its attempt alone, but a restored record's key has the whole order ID. Every restore of a backup with a refund
then needed salvage. An independent tester (a model) found that before it was merged.

**Side effect.** The new messages shifted a simulator seed, and exposed a gap in the harness: it recorded no committed entry while `HasSeveralHistories` was set,
so a test that cleared the flag compared later entries with the wrong index.

**Tests.** `TestClusterWithUnrecordedLossOfStockSellsNothingUntilSalvage` (fixtures of both releases), `TestStockVerificationOutlastsRestartsAndLaterSales`,
`TestCheckoutsWaitForVerification`, and `TestStockIsConservedExactlyIfItMatchesUnrefundedOrdersOfAllGroups`.
