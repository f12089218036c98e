# A patch between two checkouts broke a purchase limit

**Found by** an independent tester of transactions (a model).

**Symptom.** With a `PATCH` of `purchase_limit` between two concurrent checkouts of one customer, the customer exceeded the limit,
or got a false `purchase_limit_exceeded`.

**Cause.** A customer's commits had three orders: that of their attempts, that of the inventory votes, which supply the limit, and that of
the payment prepares, in which units were counted. They differ when a cart prepares in stages: after a sold-out hint, contention or a retry.

**Fix.** The attempt's sequence is the only order (`coordinator/customerorder.go`). An attempt takes its position when it starts, and no
prepare is sent ahead of an earlier attempt's prepare for the same customer and participant.

**Rejected.** Starting no attempt beside a staged one would run a customer's batch of sold-out carts one round at a time.
Aborting the overtaken attempt would starve the staged carts of a busy customer.

**Test.** `TestPatchBetweenTwoCheckoutsLimitsOnlyTheSecond` (sim).

**Cost.** A write waits for the stages of the same customer's earlier cart. No format changes.
