# No checkout committed when a vote took over 1 s

**Found by** an independent tester of recovery (a model).

**Symptom.** With payment disks that took 1.1 s per write, every retry of a checkout got 503.

**Cause.** Attempts had a fixed timeout of 1 s. The measured round trip could not have replaced it: it omits resent batches, which all slow ones are.

**Fix.** Each stream also measures the latency of batches with their resends. The timeout is three times the last sample, from 1 to 30 s.
A sample counts for at most the current timeout.

**Test.** `TestCheckoutCommitsWhenVotesOutlastAttemptTimeout` (sim), with 1.1 and 6 s.

**Cost.** If a participant fails while it is slow, or before its first fast answer after an outage, the reservations at the others last for the longer timeout.
