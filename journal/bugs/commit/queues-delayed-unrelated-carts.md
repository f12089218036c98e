# The inventory queues delayed carts that could have been decided

**Found by** an independent reviewer of [those queues](bundle-livelock.md) (a model), before any release had them.

| Symptom | Cause | Fix |
|---|---|---|
| Half of one customer's 1,000 card checkouts for a contended SKU got 503. | They all came to need an exclusive attempt, ran one at a time even after the contention, and no shortage declined them together. | A shortage declines them, each [after a payment vote](waiting-card-carts-searched-all-orders.md). An exclusive attempt that meets no queue lets the others run concurrently again. |
| Bundles that waited for a unit in doubt reserved all stock of their other SKU, whose buyers got 503. | A queued attempt holds the earlier participants. | After a wait has timed out, carts prepare that SKU first, and wait without other stock. |
| The queued prepares of an order group that was down took every later restock (a lead, confirmed in the simulator). | Only their coordinator removed them. | A debit leaves the queue after 1.5 s, as contended. |

**Rejected.** Trusting an earlier attempt's vote on the authorization: another cart may have committed with it since.

**Tests.** `TestCustomersCardCartsRunConcurrentlyAfterContention`, `TestBundlesBehindUnitInDoubtReserveNoOtherSKU`,
`TestQueuedPreparesOfLostCoordinatorTakeNoRestock` (sim).

**Not covered.** For about the first 2 s of the doubt, the bundles still hold their other SKU. Stock that becomes free within 1.5 s of a coordinator's
failure can still go to its prepares.

**Cost.** A debit that has waited 1.5 s needs another attempt.
