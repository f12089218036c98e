# A queued attempt was decided twice, and its request charged twice

**Found by** an independent reviewer of the [inventory queues](bundle-livelock.md) (a model), before any release had them.

**Symptom.** Near a sell-out, a customer with two carts got two orders for one key, or 500, or the order leader panicked.

**Cause.** A queued attempt yielded to its customer's next attempt at once. That could be a decline which its own vote had just caused. The handler of
the vote then concluded the proposed attempt again, and its transaction was retried twice. The simulator's carts were too uniform to show it.

**Fix.** Yielding is a separate step of the flush, so no handler concludes the attempt of another handler. Concluding a proposed attempt panics.

**Test.** `TestVoteThatDeclinesCustomersOtherCartDecidesItsAttemptOnce` (sim). Random carts of mixed sizes did not hit the window; that test stays too.

**Cost.** None.
