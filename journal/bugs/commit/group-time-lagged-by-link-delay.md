# A sale opened late by the links' delay (N103, U3)

**Found by** an independent tester of client histories (a model). The promise check had seen the lag, without its cause.

**Symptom.** With correct clocks and 40 ms on each link, carts sent 20 ms after `starts_at` got the stored decline `not_on_sale`.

**Cause.** A clock reading was not corrected for its transit, so the group's time lagged by the delay of its third nearest member. `--zone-rtt` hid that, because it delayed nothing on the way
to the leaders' zone. An actor's first message could also get a time from before its arrival.

**Fix.** Round trips give an [upper bound](../../decisions/commit/time-bounds.md), and a cart waits while its sale's start or end is between the bounds. That holds with a wrong clock at the leader too.
Timestamps come from the leader's wall clock while it is within the bounds. An actor reads the time after its mailbox.

`--zone-rtt` now moves at most 1 ms between the directions. Round trips are unchanged, and so is everything at 2 ms, where symmetric delays would cost the benchmarks four context switches per round.

**Tests.** `TestSaleStartsAndEndsOnTimeOverSlowLinks`, `TestTimestampDoesNotPrecedeRequestOverSlowLinks` (sim); `TestSaleOpensOnTimeBetweenDistantZones` (e2e).

**Cost.** A cart that arrives within a round trip of a boundary waits until the members have confirmed it. Each step of an actor reads the clock once more.
