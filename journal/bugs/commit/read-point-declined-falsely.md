# A read point declined a cart although the committed stock was never short

**Found by** an independent tester (a model), on real processes, as a regression of [the read points](../../decisions/commit/read-points.md), 84c430c4, against P6. No release had them.

**Symptom.** The stock was 1, a restock was acknowledged, and neither of two waiting carts had an order yet. One then bought a unit, and the other got a stored `out_of_stock`. The committed stock was 1, 2 and 1.

**Cause.** The sale was backdated to before the restock. That keeps the SKU's history linearizable, which the author took for guarantee 5. But that guarantee speaks of committed state, whose order is that of the order groups' logs.

**Why no variant works.** Once inventory has voted Yes on a credit, its coordinator can commit it at any time, and inventory learns that later. It cannot tell whether a debit of another coordinator committed first.
So a shortage is certain only while the stock plus every reserved credit is short, which is the earlier rule. Backdating only until a later credit's commit has arrived would leave the window in which it is in transit.

**Fix.** The read points are reverted, with the two changes that relied on them: credits with several groups that passed every queue, and an overdue age that followed the decisions' latency.

**Why the tests missed it.** The simulator checked only each SKU's linearizability, and the scripted loads, which use `RunScript`, check no history at all. It now also compares each `out_of_stock` with the order of the commits (`sim/committedstock.go`).

**Test.** `TestUndeliveredCreditKeepsEarlierBuyerFromDecline` (sim), which that check fails with the read points.

**Cost.** [Late expiries and 503s on slow links](expiries-or-declines-starved.md) are back.
