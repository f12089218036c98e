# Large pages paused for a link's latency, and starved small ones

**Found by** an independent tester (a model), as a regression of [the pause of large pages](large-pages-delayed-checkouts.md). With 40 ms between zones and 500 checkouts/s, 20 large pages per second gave 77% of all lists 429.

**Cause.** The pause followed all of the shoppers' latency above 25 ms, although no pause shortens a link.

**Fix.** The leader measures the shoppers' latency while no large page runs, and pages pause only for what exceeds 150% of it. If that base is 5 s old and pages seem to cause a delay, one pause of 500 ms measures it again. An overload still pauses them in full.

**Failed.** Raising the base slowly during any pause of 100 ms: after the link became slow, it stopped rising once the pauses were shorter, at 58 of 100 pages.
**Rejected,** by reasoning: the lowest latency of the last seconds, which a lasting flood raises step by step; and a queue for customers with large pages, whose own lists would still fail.

**Tests.** `TestLargePagesDoNotPauseForLatencyOfLink` and `TestLargePagesKeepPausingForLatencyThatTheyCause`. On real processes, all 300 lists succeeded within 73 ms.

**Cost.** In the second test, a flood adds 106 ms to a checkout of 5 ms (85 ms before, 30 s without pauses), and 147 ms to one of 60 ms (nothing before, since hardly any page started).

**What remains.** The window has two or three of the largest pages per round trip. Bulk work still yields to any latency, as in earlier releases.
