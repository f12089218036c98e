# After a burst, bundles behind a unit in doubt kept all stock of their other SKU

**Found by** an independent reviewer of [the previous fix](queues-delayed-unrelated-carts.md) (a model), before any release had it.

**Symptom.** An order group was down with a SKU's last unit in doubt. After 1,000 bundles with that SKU had arrived at once, 50 to 70% of the
checkouts of their other SKU got 503, for as long as more bundles arrived.

**Cause.** In the burst, waits for the other SKU timed out too. Both queues then counted as stalled, so bundles prepared both SKUs first, and held
one while they waited for the other. That caused more timeouts, which renewed the hint.

**Fix.** Only the last stalled participant goes first. An attempt never waits while it holds a later one, so only an earlier queue can be stalled by waiting carts.

**Test.** The burst in `TestBundlesBehindUnitInDoubtReserveNoOtherSKU` (sim).
