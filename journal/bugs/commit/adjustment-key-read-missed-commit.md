# The read of an adjustment's key was not linearizable with its SKU

- **Found by** an independent tester of the core (a model), with held decisions: a read of the SKU had the adjustment and the price from before a `PATCH`. After that patch's 200, the key still read 404.
- **Cause:** a read of the SKU orders an adjustment at its vote. The key's read waited for an attempt that was voting or declined, but not for a commit that was concluded and not yet applied.
- **Fix:** it waits for that too.
- **Test:** `TestAdjustmentKeyReadWaitsForConcludedCommit`.
- **Cost:** such a read waits for one commit.
