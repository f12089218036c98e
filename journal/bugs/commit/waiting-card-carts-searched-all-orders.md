# Declines of waiting card checkouts searched all of a customer's orders

**Found by** an independent reviewer of [an earlier fix](queues-delayed-unrelated-carts.md) (a model), before any release had it.

**Symptom.** A customer with 600,000 orders or more sent 600 card checkouts/s for a sold-out SKU that refunds restocked. Up to 9% got 429 or 503,
and its checkouts of a plentiful SKU waited up to 2.2 s.

**Cause.** A shortage declined the carts that waited for an exclusive attempt without a payment vote, so their authorizations needed
[a search](card-declines-searched-all-orders.md). That blocked the customer, whose backlog then contended and caused the next search.

**Fix.** Such a cart stores the shortage and stops waiting. Its next attempt, concurrent with the others, asks only the payment group and then declines.
An authorization that is unused at that vote was also unused at the shortage. A request that arrived after the shortage does not use it.

**Rejected.** Not declining these carts: they would run one at a time again.

**Cost.** Each such decline takes one more round trip, and needs the payment group.

**Tests.** `TestCustomersCardCartsRunConcurrentlyAfterContention` counts the searches. `TestShortageOfWaitingCardCartsReportsUsedAuthorization` checks the precedence (sim).
