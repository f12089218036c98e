# A checkout that was sent once got 429, and committed

**Found by** an independent tester (a model), who cut off a leader during an overload: 184 such checkouts in one run, and 1,292 with an earlier build.

**Cause.** The gateway sent the call again to the new leader, and passed on that copy's 429, although the previous leader had committed the first.

**Fix.** A shed write with another copy that was never refused gets 503. The tester's script was not run again.

**Test.** `TestShedCopyOfWriteThatPreviousLeaderMayHaveCommittedIsUnavailable`.
