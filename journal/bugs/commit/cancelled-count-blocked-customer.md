# After an accepted payment loss, a cancellation could block its customer and SKUs

**Found by** an independent tester of the commit protocol (a model) by reading, and reproduced by another. A card checkout was cancelled while its purchases were counted.
It stayed undecided with its reservations until the order leader changed, so reads of the SKU, `backup` and `audit` failed.

**Cause.** The cancellation abandoned the count, but left the attempt marked as being checked. That was harmless until [the search of lost charges](../recovery/authorization-reused-after-accepted-loss.md) made a cancelled attempt wait for its checks too.

**Fix.** Abandoning a count ends its attempt's check. So does aborting a slow one, which the first fix missed: an independent tester of it (a model) cancelled the aborted attempt during a backup's pause.
The other reads of an attempt clear the mark in their callbacks, which always run. The tester's 600 races now all have an outcome.

**Test.** `TestCancellationDuringPurchaseCountAfterLossIsAnswered` (sim).

**Cost.** None.
