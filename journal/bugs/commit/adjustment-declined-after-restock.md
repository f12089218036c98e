# An adjustment's `out_of_stock` appeared after the restock that ended its cause

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had made it likely, but a delayed vote suffices.

**Symptom.** A restock was acknowledged, a read then showed no outcome for a negative adjustment's key, and that adjustment then got `out_of_stock`: 24 of 60 rounds with a 40 ms gateway.

**Cause.** A decline takes effect at its vote, but a key's read saw only the log. A customer's writes are ordered in that log. A SKU also changes through other order groups and its inventory group.

**Fix.** The read of an adjustment's key waits for the attempt that is voting or about to store a decline, whatever its code. It also excludes the adjustment from the shared vote of any earlier attempt (`coordinator/keyreads.go`).

**Rejected.** A [count of credits](shortage-stored-after-deposit.md) misses other groups' refunds. Dropping the decline at each read would let polling starve it.

**Tests.** `TestAdjustmentKeyReadWaitsForEarlierVotes` and `TestAdjustmentKeyReadExcludesEarlierSharedVote` (sim).

**Cost.** Such a read lasts as long as one attempt, including a backup's pause or a wait in the SKU's queue, and can time out with it.
