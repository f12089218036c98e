# A slow link with a varying delay shed checkouts (U53)

**Found by** an independent tester (a model), after [the fix for a constant delay](probes-counted-as-late-writes.md). A gateway's delay alternated between 700 and 800 ms, and 4,640 of 6,000 checkouts got 429.

**Cause.** Any latency 50 ms above the lowest counted as a queue. So did the 250 ms without answers that a larger step causes.

**Fix.** The first rise only sets a new level. Answers count as queued while they stay another 50 ms above that, or once a write has expired.

**Failed.** Accepting a single answer above the second level: one of 859 ms turned the limit on, and the case shed 1,290 and 3,430.

**Test.** `TestSlowLinkWithVaryingDelayShedsNothing`. The case passed three of three runs alone. With three or four clusters on four cores, five of seven runs still shed. In the four that were traced, the latency did grow beyond 1 s.

**Cost.** A gateway needs 50 ms more growth to detect a starved leader.

**What remains.** A link that exceeds the clients' timeout can still shed for up to 10 s if its delay rises in two steps, or if writes expire on it.
`TestLinkDelayThatRisesTwiceShedsCheckoutsAsExpected` shows the former: with 600, 700 and then 800 ms, 1,295 of 2,500 checkouts get 429. No further fix was built. A growing queue gives the gateway the same latencies, so allowing a third step only moves the trigger, and delays the detection of a starved leader again.
