# `trust-disk` gave up a member whose report was queued behind its appends

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of [the fix for slow holders](trust-disk-loop-dropped-slow-holder.md) (a model). At 1 Mbit/s, a repeated `trust-disk` still lost orders, in 3 of 3 runs.

**Cause.** Only probes counted as a sign of life, and the wait for a report ended after 30 s, although it was queued behind other groups' appends.

**Fix.** Any message now counts, and a member that has reported once is awaited for as long as it runs. The tester's script then lost nothing in 2 of 2 runs.

**Cost.** A member that runs but has stopped reporting must be stopped.

**Tests.** `TestRepeatedTrustDiskAwaitsHolderThatStillSends`, and `TestTrustDiskAwaitsMemberThatReportedOnlyInFirstRound`, which was added after a mutant had survived.
