# Two bundles per customer behind a unit in doubt kept all stock of their other SKU

**Found by** an independent reviewer of [the previous fix](burst-of-bundles-kept-other-sku.md) (a model).

**Symptom.** A SKU's last unit was in doubt, and each customer sent two bundles with it. Half of the checkouts of their other SKU got 503.

**Cause.** The first cart yielded to the second, and a retry after yielding ignored every hint. It reserved the other SKU, and then waited in the stalled queue.

**Fix.** A cart that yielded in the stalled queue prepares that SKU first again. One that yielded elsewhere keeps the participants' order, on which the end of contention depends.

**Test.** The load with two carts per customer in `TestBundlesBehindUnitInDoubtReserveNoOtherSKU` (sim).

**Cost.** None.
