# A stall of 2 s shed checkouts

**Found by** an audit of the history (a model): the commit that introduced the behavior had also weakened three tests.

**Symptom.** Simulated at 3,000 checkouts/s, with the payment nodes paused or cut off for 2 s, over 10,000 attempts got 429.

**Cause.** A leader counted any long queue whose copies expired as an overload. A gateway did the same with timeouts that had a late answer, which
every stall produces when it ends, and with 8,000 pending checkouts of one line, which 6,000 larger ones can exceed.

**Fix.** The leader's queue must have been long for 2.5 s. The gateway records each flow's stall, ignores the timeouts that it explains, and allows
twice the pending work. Tracking late answers for the whole gateway failed: late reads of SKUs in doubt hid the stall of the checkouts.

**Tests.** `TestStallOfTwoSecondsWithRetriesShedsNothing` (loadsim). `TestStallShedsNothingEvenWithRetries` and
`TestCancelledCallLeavesQueueWithoutStarting` have their original sizes again, and the original overload test is `TestOverloadKeepsGoodputInEachSecond`.
`TestLongStallShedsOnArrivalAndLeavesNoBacklog` required shedding after 2 s, and now after 3 s.

**Not achieved.** The harder overload test (40,000/s, six attempts) keeps its mean over 10 s. Once all retries flow, refusals take over half of the
leader's share of the cores, and single seconds commit 21,000 to 39,000/s.

**Not covered.** A node that reaches almost no peers still answers 503 at once. With clients that do not route, under 100 attempts per stall were still refused.
A later search with such clients found no refusal in 76 simulated pauses and cuts between the databases. Only isolating a node caused any, [as designed](../../../docs/concepts/failover.md).

**Cost.** In a longer outage, shedding starts 1.5 s later.
