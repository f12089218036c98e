# The hint of a stalled queue outlasted the stall

**Found by** an independent tester of the core (a model), before any release had the hint.

**Symptom.** After one cut of 2 s, a stream of unfunded bundles and a valid buyer got 503 indefinitely, and the last unit did not sell.

**Cause.** A timeout in a queue made carts [prepare that SKU first](queues-delayed-unrelated-carts.md). Unfunded carts then took the unit in turn, which caused more timeouts.

**Fix.** Each Queued vote says whether its queue is stalled, and sets or clears the hint. A queue that is only long sets none.

**Test.** `TestUnfundedCartsLeaveQueueAfterItsStall` (sim).

**Cost.** One byte per Queued vote in peer protocol 6.
