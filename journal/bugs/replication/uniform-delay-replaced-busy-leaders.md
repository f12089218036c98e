# A delay on all links replaced busy leaders repeatedly

**Found by** an independent tester (a model), before any release had it. Ten nodes on two cores ran 12,000 checkouts/s, and `fault slow all --delay 70ms` started elections that did not end. No answer was wrong.

**Cause.** Followers compared [a leader's external delay](saturation-hid-slow-leader.md) with a fixed 60 ms, although every successor had the same delay.
The backoff should have ended the series. It decayed whenever the load allowance covered the successor's latency, which it always does under saturation.

**Fix.** A follower subtracts the median of its own external delay to the other followers. It measures that only while the leader's exceeds the margin.
The backoff does not decay while the successor has an excess, which covers a cause that only a leader's traffic shows.

| One run each, on a shared machine | Elections in 25 s | Checkouts committed in time, of 360,000 |
|---|---|---|
| Before | 32 | 244,266 |
| After | 0 | 360,000 |

**Rejected** by reading: the minimum instead of the median. A follower's link within its zone would hide a delay between all zones.

**Tests:** `TestExternalDelayCountsOnlyAboveThatOfSuccessors`, `TestBackoffLastsWhileSuccessorHasSameExternalDelay`.

**Cost.** Up to three system calls per tick and delayed leader. No format changes.
The delay was emulated. After a real change of routes, TCP's estimate rises later on the followers' quieter links, so one replacement remains possible.
