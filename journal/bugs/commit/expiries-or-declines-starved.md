# On slow links, a sold-out SKU either expired its holds late or starved its declines

**Found by** an independent tester (a model), as a regression of [the batches](../../decisions/performance/expiry-batches.md) against P33. It is part of the known issue `slow-link-expiries`.

**Symptom.** With 30 ms between zones and customers who send several holds at once, up to 0.3% of the holds expired up to 1.3 s late. The build before had none late, and many more 503s.

**Cause.** A credit that passed the queue restarted the wait of all its debits. So an expiry's deadline lapsed once debits had waited for 700 ms, and each cart that yielded to its customer's next one added a generation to that wait.

**Partly fixed.** [A queue that is only busy](busy-queue-suspended-expiry-deadline.md) now keeps the deadline, which removes nine in ten of those late expiries in the simulator.

**Open.** [Read points](../../decisions/commit/read-points.md) removed both in the simulator, but [stored false declines](read-point-declined-falsely.md), and are reverted. By that entry's argument, a credit and a decline exclude each other for two generations,
so only shorter generations can give both. The tester's script showed no late hold in four runs of the build before them, on a busy machine.

**Tests.** `TestBundlesOfConcurrentCustomersExpireLateAsExpected` and `TestExpiringBundlesAcrossGroupsStarveDeclinesAsExpected` (sim).
