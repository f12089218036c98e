# A gateway whose round trip exceeds its clients' timeout sheds most checkouts

**Found by** an independent tester of the commit protocol (a model), [during a sell-out](../commit/sell-out-collapsed-slow-gateway.md). A developer (a model) showed that it needs none.

**Symptom.** `bench` sent 10,000 checkouts in 10 s to one gateway with a delay of 800 ms, and retried each for 10 s. Of those, 466 committed, and the others got 429. With a sell-out, 340 had
an outcome. With a sell-out and a delay of 400 ms, all had. No answer was wrong.

**Cause.** Every first attempt times out after 500 ms, and its answer comes late. That is how a gateway recognizes starved leaders, so it lowers its limit, which only answers within 150 ms raise.

**Failed attempt.** A build that ignores all timeouts bounds what a gateway can achieve. It committed 7,935 and left 2,084 unanswered, with a median of 8 s. The Go client lengthens its timeout only for the fifth attempt, and its retries have a budget.

**Rejected,** without a measurement: ignoring timeouts below the lowest recent latency. An overload raises that latency too, and the gateway would then keep the queue that makes all its clients time out.

**Fix.** Late answers limit a gateway only if that leader has answered a write in time within the last 10 s, and a limit that gives no timely answer ends ([control loop](../../decisions/overload/control-loop.md)).
A link that became that slow still shed for 10 s, until [a later fix](probes-counted-as-late-writes.md). The fix was tested in the gateway's model only.

**Test.** `TestLongRoundTripShedsNothing`.
