# On slow links, a sold-out SKU either expired its holds late or starved its declines

**Found by** an independent tester (a model), as a regression of [the batches](../../decisions/performance/expiry-batches.md) against P33. It is part of the known issue `slow-link-expiries`.

**Symptom.** With 30 ms between zones and customers who send several holds at once, up to 0.3% of the holds expired up to 1.3 s late. The build before had none late, and many more 503s.

**Cause.** A credit that passed the queue restarted the wait of all its debits. So an expiry's deadline lapsed once debits had waited for 700 ms, and each cart that yielded to its customer's next one added a generation to that wait.

**Fix.** A passing credit [leaves a read point](../../decisions/commit/read-points.md), at which the waiting debits are judged. An expiry's deadline therefore always applies, and `maxDebitDelay` is gone. That entry has the numbers and the cost.

The tester's script showed no late hold in four runs of either build on a busy machine, so the evidence is the simulator's.

**Tests.** `TestBundlesOfConcurrentCustomersExpireOnTime`, `TestExpiringBundlesAcrossGroupsLeaveNoHoldWithoutOutcome`, `TestCreditThatPassesQueueDelaysOnlyLaterBuyers`, `TestSellOutOverSlowLinksDelaysExpiries` and `TestSellOutOverSlowLinksDelaysExpiriesOfBundles` (sim).
A load with many reads was no test of the points: its requests overlapped so much that the history stayed linearizable under four planted bugs. The unit test finds all four.

**Open.** A hold's `expires_at` counts from the start of its attempt. From about 90 ms between zones, a hold of 1 s can wait in the queue until it is already late (`TestShortHoldsOverSlowLinksExpireLateAsExpected`).
So the two former expected failures use holds of 2 to 4 s. With 1 to 3 s, their loads had 0 to 2 late expiries of about 450, against 40 to 129 before.
