# Restocks kept a few customers' batches contended

**Found by** an independent reviewer of the [inventory queues](bundle-livelock.md) (a model), before any release had them.

**Symptom.** Three customers sent batches of card carts for scarce SKUs during a stream of restocks. Without any fault, 1 to 3% of the items got 503.

**Cause.** The queues had replaced the coordinator's delay of a SKU's credits. But all of a customer's carts except the last yield and leave the queue, so credits
did not wait for them, and a vote rarely showed a shortage.

**Fix.** The coordinator again delays a SKU's credits behind its contended debits.

**Test.** `TestBatchesOfFewCustomersAreDeclinedDuringRestocks` (sim).

**Cost.** A restock of a contended SKU waits up to 150 ms longer.
