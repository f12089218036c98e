# A leader whose link is just saturated keeps its groups (U62, open)

**Found by** a model, in [the load simulator](../../decisions/replication/failure-detector.md#saturation-second-design). It also shows with the default groups, at other bandwidths.

**Cause.** Rounds wait for their answers, so a link that is nearly full lengthens the rounds and builds no standing queue. The probes stay within their margin of 10 ms, but a checkout crosses that link several times.

The table has the p99 in ms at 15,000 checkouts/s, 2 to 4 s after the fault, with seed 1. A replaced leader gives 19 ms.

| Leader; Mbit/s | Today | Its mean queue delay counts three times | Its round trip counts twice |
|---|--:|--:|--:|
| Order; 40 | Replaced | Replaced | Replaced |
| Order; 60 | 74 | 74 | 72 |
| Order; 80 | 57 | 57 | 57 |
| Payment, four groups; 20 to 28 | Replaced | Replaced | Replaced |
| Payment, four groups; 34 | 61 | 61 | Replaced after 2 s |
| Payment, two groups; 20 | 66 | 66 | Replaced after over 2 s |
| Payment, two groups; 24 and 28 | 56 and 55 | 56 and 55 | 56 and 55 |

**Why neither was kept.**

- The simulator's queue is nearly empty when a probe is sent. The real sensor, TCP's smoothed round trip above its minimum, does not separate the cases either:
  on healthy peer links of a loaded `dev` cluster, six samples had medians of 3 to 6 ms and maxima of 6 to 14 ms. The full link adds 8 ms.
- The doubled round trip finds two of the six cases, late, and halves the margin of every healthy leader. The simulator's tests of uniform slowness and saturation passed with it, but a real leader's round trip has a p99 of 10 ms.

**Left to try.** A trial transfer when a leader's latency is high and its CPU idle. That would be a new rule of placement, and needs a quiet machine to measure its false alarms.

**Test.** `TestLeaderWithJustSaturatedLinkStaysAsExpected`.
