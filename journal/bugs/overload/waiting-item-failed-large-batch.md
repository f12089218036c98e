# One waiting item gave 701 other items of a large batch 503

**Found by** an independent tester (a model), with 1,000 items of 1 KiB, of which the first waited for a unit in doubt.

**Cause.** A large batch goes to the gateway in parts of 320 KiB. Each waited for the whole previous one, under one timeout.

**Fix.** A part waits only so long that all start within half of the timeout. A fixed 100 ms was rejected without a measurement, because it would hurry batches that have time.

**Test.** `TestWaitingPartOfLargeBatchLeavesTimeToLaterParts`.

**Cost.** Parts of a slow batch can overlap. The gateway's credit still bounds them.
