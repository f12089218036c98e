# A slight overload was detected only after clients timed out

**Found by** an independent tester (a model): `TestOverloadKeepsGoodputInEachSecond` failed at two of eleven seeds, although [an earlier entry](starved-leader-detected-overload-late.md) called it fixed.
At 90,000/s against a capacity of 68,000/s, a second passed without any 429, and up to 27,159 attempts then timed out.

**Cause.** The queue had to grow in three consecutive intervals. A saturated leader completes in bursts, so about every third interval shrank it a little, while it grew to 1.5 MB over 1.7 s.

**Wrong guesses.** The simulator's bound on the requests of a poll, which only moved the failure to other seeds. And that the usual demand had followed the load: a trace showed the surge in time.

**Fix.** Three new peaks of the queue count as growth too. A draining backlog reaches none, and those within a second of a stall do not count. The queue must still hold 300 ms of work, and the demand must have risen.

**Tests.** `TestGrowingQueueIsOverloadDespiteBurstsOfCompletions`. The load test passes at seeds 1 to 12, with a bound of 1,024 and of 2,048. This was not run on real processes.
