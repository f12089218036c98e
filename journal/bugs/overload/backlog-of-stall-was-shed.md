# The backlog of a 2 s stall was shed (U48)

**Found by** a developer (a model) on a saturated disk, after which the promise had gained a condition. In the gateway's model, 15,000/s with a capacity of 35,000/s shed 11,790 checkouts after the stall.

**Cause.** A request that expired in a queue that had been long for 2.5 s started an overload, even if the queue was draining.

**Fix.** For 5 s after a stall, that rule waits while the leader completes more than the usual demand. The queue's length cannot tell, since its requests expire and return.

**Tests.** `TestStallOfTwoSecondsShedsNothingWhileItsBacklogIsServed`. `TestCapacityBelowDemandAfterStallIsOverload` and `TestStallOfTwoSecondsAtStandardRateShedsNothing` (loadsim) passed before too.

**A second cause.** The sockets have their own rule, which gave a pause's backlog 250 ms. With simulated nodes at a third of their speed, a 2 s pause of the order nodes at 15,000/s still shed about 6,000 attempts.
The backlog now has half of the pause's length, and three seeds shed none (`TestPauseOfSlowNodesShedsNothing`, `TestInputBacklogOfPauseMayTakeHalfOfItsLength`). An overload that begins with such a pause is shed up to 1 s later.
The saturated disk was not tried again.
