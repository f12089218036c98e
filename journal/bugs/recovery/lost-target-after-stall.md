# A lost target is requested again too late

**Found by** `TestSeedRange`, with seed 1110003980. It was the only such failure in over 100,000 new seeds of that test, and was not shown on real processes.

**Symptom.** A set without faults had no leader for 33 s. No answer was wrong.

**Cause.** Four rebooted members took their target from the fifth, whose full disk had not stored its last entries. That one then lost power, so no log reached the target.
They request a new one after 80 ticks of the failure detector's clock, whose tick follows the last two log writes, up to 1 s. Their disks had just stalled for 0.4 s,
and a member that waits for its target writes nothing, so that measurement never ended.

**Fix.** A member requests a new target as soon as the member that reported the current one names an earlier end of its log, which it does when it starts its own recovery.
No timeout has changed. Letting a write's duration expire was not tried, because [uniformly slow disks](../../decisions/replication/failure-detector.md) need that measurement.

**Test.** `TestLostTargetIsRequestedAgainAtOnce`. On 67b5aa4f with only this change and that for [detached logs without entries](detached-log-beyond-other-logs.md), the seed passes.
