# U22: a retry after `--accept-unverified-transfers` applies twice

**Found by** a reviewer (a model), by reading. Its known issue had been removed when the flag was added, although the flag gives the former result.

**Symptom.** An order group of an earlier release has lost a deposit, withdrawal or adjustment that its participant has. After `salvage` with the flag, the row has the amount and the key is unused. A manual correction of an accepted loss counts twice too.

**Open, because no fix exists.** Those releases sent a participant only the row and the amount. Two histories that differ in the key leave the same sources, as the test shows, and a retry with one of the keys must replay in one and apply in the other.
A correction is an ordinary deposit, which nothing ties to the loss. [Four other options](../../decisions/recovery/four-remaining-wrong-answers.md#transfers-of-earlier-releases) failed, so `salvage` refuses by default.

**Test.** `TestAcceptedDepositOfEarlierReleaseHasNoKeyAsExpected`.
