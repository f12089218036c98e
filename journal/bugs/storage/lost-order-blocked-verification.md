# One lost block of orders stopped all sales after an upgrade (N155, U25)

**Found by** an independent tester of upgrades (a model), from a caveat in the manual. A lost charge, refund or SKU had the same effect.

**Cause.** The [one-time comparison of sales](../../decisions/recovery/stock-verification.md) sums every row on both sides, and repeated its failed read for ever.

**Fix.** After 10 s of failed reads in any group, an order leader also runs a partial comparison, and each participant's first result counts.

- A scan that meets damage records a gap from the last readable key to the next one. The leader merges the gaps of all scans, and repeats them until none finds a new gap.
- Payments omit the orders in the gaps on both sides, and must then match exactly. Refunds come from their own table, which also has those whose records are lost.
- A SKU's row does not name its orders, so the stock has only a bound: it must lack at least the units of the readable, unrefunded orders. That is compared in 1,024 buckets of SKUs. Lost SKUs are omitted by the order groups.

Each failure proves a loss, and gives `salvage_required` as before.

**What it cannot see.** Take a cluster of the first two releases that has accepted an unrecorded loss, and has then lost rows on all five replicas. If that loss left too few units, or no more excess than the lost orders have in its bucket, it passes.
For the excess, a sound cluster whose lost orders have fewer units leaves the same readable data, and that one must sell. Such a cluster continues with the stock that it had before the upgrade.

| Option | Why not |
|---|---|
| Skip the comparison | One bad block would hide every earlier loss. |
| Skip the block, and keep the equality | The sums differ, and a sound cluster needs salvage. |
| Rebuild the lost orders from the events or the charges | Neither has the lines, and old events lack the slot. |
| One count per SKU | The query would need pages. |

**Protocol.** One message and two replies are new. They are sent at cluster version 1 too, because an operator finalizes an upgrade only after it serves. By reading, 67b5aa4f ignores all three, so the wait lasts while one of its nodes leads a group that is needed.
More fields in the existing stock query would have been ignored, and the partial sum then taken for a difference.

**Tests.** `TestLostOutcomeDoesNotBlockVerification` was an expected failure. `TestLostChargeOrSKUDoesNotBlockVerification` and `TestDifferenceBesideLostRowStopsWrites` cover the other groups and a difference.
`TestLostRowsAloneNeverFailPartialComparison` loses random rows of all tables, and `TestPartialComparisonFindsLossOutsideLostRows` has each kind of loss.

**Cost.** Sales start 10 s later, or 20 s if only one of several order groups has the damage, plus two or three scans. A cluster without damage is unchanged.
