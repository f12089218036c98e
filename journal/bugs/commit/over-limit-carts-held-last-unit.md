# Over-limit carts kept the last unit reserved

**Found by** an independent tester of transactions (a model).

**Symptom.** At 600 over-limit checkouts a second, a SKU's last unit stayed unsold, and its buyers got 503.

**Cause.** Only a Yes vote had the purchase limit, so each such cart had to hold the unit in order to be declined, one after the other.

**Fix.** Contended prepares [wait in a queue](bundle-livelock.md), and the vote that says so has the limits. The coordinator declines
the over-limit carts concurrently, and an eligible buyer keeps its position.

**Test.** `TestOverLimitCartsDoNotHoldLastUnit` (sim).

**Cost.** A queued cart that gets the stock counts its customer's purchases twice. Peer protocol 6.
