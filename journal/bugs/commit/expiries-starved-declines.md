# Continuous expiries kept a sold-out SKU from declining

**Found by** an independent tester (a model). A regression of [the expiries' deadline](contended-holds-expired-late.md), 96ac97c7.

**Symptom.** With 80 ms between zones, 260 shoppers and 100 units in holds of 1 to 3 s, 206 of 3,657 requests got 503 without a fault. 67b5aa4f answered all.

**Cause.** A debit gets a No only after two generations of reservations without a new credit: the credits commit, and then the debits that took their units.
In a trace of the simulator at that latency, a generation took about 300 ms, and the deadline admitted new credits about every 300 ms. The queue never drained, and only those who got a unit had an answer.
An expiry that waits for both generations adds a third of its own, which leaves nothing of its 1 s. On such links this protocol cannot give both timely expiries and declines.

**Fix.** The deadline lapses once debits have waited in the queue for 700 ms without a break. Expiries then wait like other credits, as in 67b5aa4f.
It stays if an expiry with several SKUs has entered the queue: that one holds other rows while it waits, and would interrupt the drain anyway.

The simulator ran that load for 20 s, with two or three seeds. A `LinkDelay` of 40 ms is a mean round trip of 60 ms. A worker stops at a request without an outcome.

| Option | 40 ms: workers without an outcome | 40 ms: late of about 650 expiries | 60 ms: workers without an outcome | Test of holds with several SKUs |
|---|---|---|---|---|
| Before | 209 to 222 | 0 | 180 to 183 | Passes |
| No deadline | 0 | 7, 49 | 0 | 188 late |
| A wait of at least 4 vote latencies | 0, 215 | 0, 7 | 198, 210 | Passes |
| At least 6 | 0, 64 | 12, 46 | 0, 189 | Passes |
| After 1 s, every deadline is one stall timeout later | 0 | 6 to 11 | 0 to 195 | 9 late |
| After 600 ms, only expiries with several SKUs keep theirs | 0 | 4 to 15 | 0 | 4 late |
| The fix, with 900 ms | 0 | 6 to 22 | 0 to 182 | Passes |
| **The fix, with 700 ms** | 0 | 4 to 31 | 0 | Passes |

The first guess, that a longer wait suffices, was wrong: even six vote latencies left workers without an outcome.

The tester's load on real processes, once each, at the same time on six cores of a busy machine:

| Build | Requests | 503 | Granted holds | Slowest answer |
|---|---|---|---|---|
| 67b5aa4f | 5,869 | 0 | 831 | 2.6 s |
| Before | 3,526 | 185 | 921 | 5.7 s |
| The fix | 5,036 | 0 | 825 | 3.1 s |

**Tests.** `TestContinuousExpiriesLeaveNoHoldWithoutOutcome` and `TestHoldsOfOneSoldOutSKUExpireOnTime` (sim).

**Cost.** Expiries of a sold-out SKU are late on slower links again: none at a `LinkDelay` of 20 ms, up to 1% at 30 ms, and up to 5% at 40 ms. Before the fix none was late at these, and without a deadline up to 7%.

**Open.** `TestSellOutOverSlowLinksDelaysExpiriesAsExpected` has those late expiries, and `TestExpiriesOfBundlesStarveDeclinesAsExpected` the 503s that remain for holds of several SKUs.
With two SKUs in each hold, real processes gave 503 to 753 of 2,669 requests, and 67b5aa4f to 518 of 2,735, once each.
Shorter generations would help both. An untried way is to let a queue use a decision before the participant has logged it.
