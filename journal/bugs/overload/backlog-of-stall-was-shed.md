# The backlog of a 2 s stall was shed (U48)

**Found by** a developer (a model) on a saturated disk, after which the promise had gained a condition. In the gateway's model, 15,000/s with a capacity of 35,000/s shed 11,790 checkouts after the stall.

**Cause.** A request that expired in a queue that had been long for 2.5 s started an overload, even if the queue was draining.

**Fix.** For 5 s after a stall, that rule waits while the leader completes more than the usual demand. The queue's length cannot tell, since its requests expire and return.

**Tests.** `TestStallOfTwoSecondsShedsNothingWhileItsBacklogIsServed`. `TestCapacityBelowDemandAfterStallIsOverload` and `TestStallOfTwoSecondsAtStandardRateShedsNothing` (loadsim) passed before too.

**What remains.** The sockets have their own rule, and it probably explains this: with simulated nodes at a third of their speed, a 2 s pause of the order nodes at 15,000/s sheds 5,882 attempts (6,783 before). At half of it, none. `TestPauseOfSlowNodesShedsCheckoutsAsExpected` shows it.
The saturated disk was not tried again.
