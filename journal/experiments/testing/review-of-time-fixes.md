# Review of the fixes of group time, abandoned requests and inventory queues

An independent tester (a model) read 72e19753, c5591db4, 7fbbac50 and 96ac97c7, and tested 785f3b81 on real processes for about 20 minutes.
All clocks were correct. The clusters shared three cores of a machine with a load average of 100 to 400, so the latencies below decide nothing.

## Finds

All three are regressions of c5591db4, with one cause. `MajorityClock.GetTime` is capped at 3 s after the confirmed time, and a leader issues timestamps while that cap binds.
After an outage of an order group, its time therefore lags by the outage less 3 s, until newer readings arrive. They are sent once a second, which is slower than an election.

| Case in `e2e/cases/core` | Trigger | Wrong answer | With the trigger | Control | 67b5aa4f |
|---|---|---|---|---|---|
| `outage_backdates_checkouts.py` | The order nodes are cut from each other, or paused, for 10 s | A checkout sent 4 to 5 s after `expires_at` buys the hold. Its `created_at` is 7.7 s before the request. | 24 of 24 cut, 7 of 24 paused | 0 of 24 | 0 of 24 cut |
| `outage_misjudges_sales_before_finalize.py` | The same cut, before `finalize-upgrade` | 3 s after the boundary, an open sale stores `not_on_sale`, and an ended sale still sells | 6 of 6 | 0 of 6 | 0 of 6 |
| `stale_readings_expire_new_holds.py` | Three order nodes are paused, and the others 1.1 s later, for 9 s | A new hold gets 201, and an `expires_at` up to 1.9 s before its request | 105 of 150 | 0 of 150 | 0 of 150 |

1. Only new holds check `IsAccurate`. `IsLateCheckout` and every `created_at` use the estimate, and never the upper bound.
2. At cluster version 1 the cap applies, but votes have no period.
3. `IsAccurate` tests when readings arrived, so old ones that waited in a socket pass it. The case resumes two nodes 50 ms early; without that, 1 of 6 rounds showed it.

The history checker also reported a deposit whose `created_at` preceded its request by 2.2 s (seed 4, `--faults kill,pause,slow,split --zone-rtt 40ms`). That fits this cause, but was not traced.

**0cb0e5de fixes all three.** With it, the first two cases pass, as do the third with delays of 3.3 and 5.2 s in place of 1.1 s (785f3b81 fails at 3.3 s too), and one more run of seed 4.
The third find did not show at cluster version 1, with or without the fix.

**A recorded cost of the queue fixes, measured once.** With 80 ms between zones, 260 shoppers and 100 units in holds of 1 to 3 s, 206 of 3,657 requests got 503. 67b5aa4f answered all of 7,417, and granted 845 holds against 1,103.
With 30 ms, and with 2 ms and 300 units, the builds did not differ. [Its cause and fix](../../bugs/commit/expiries-starved-declines.md) have their own entry.

## What held

- Sales of 1 s in succession, with holds, for 60 s each: no wrong verdict, no `created_at` over 100 ms before its request, and no `clocks_disagree` or `time_set_back`. The clients retried after a 503, so those were not counted.
  The runs had pauses of two members with 60 ms between zones; two members paused for 4.5 s and then two others; staggered pauses of all five; `finalize-upgrade` under load; and five nodes of 67b5aa4f beside five new ones.
- The history checker with `--max-clock-lag 15ms`: three other runs of 50 s, with 131,860 requests and 41 faults, one of them with all kinds of fault.
- All units returned after each sell-out with continuous expiries.

## Changed tests

72e19753 and 96ac97c7 change no existing test.

| Test or check | Change | Verdict |
|---|---|---|
| `TestTimestampsDoNotDecreaseWhenAllClocksAreSetBack` | A step of 2.5 s replaces one of 120 s | Required by the decision that right prices precede monotonic timestamps. `TestPricesAndExpiriesFollowCorrectedClocks` has the long step and the refund. |
| "decreasing time" in `sim/outcomes.go` | Skipped if `mayTimeDecrease` | **Weaker than that decision requires.** Three jumps of any size, at any times, disable it for the group's whole run. It should allow a decrease only across an applied `TimeSetBack`. |
| The bound in `advanceTime` | Adds `maxJump` only with a topology or three jumps | Stricter. |
| `checkSaleTime` | Exact only for a cart with `OK` or `price_changed` whose possible sales are all early; otherwise 3 s | **Weaker, and not because of that decision.** The 3 s also apply without any jump, and to a decline by a sale's purchase limit. It should allow the smaller of `maxJump` and 3 s. |
| `grouptime_test.go` | The fixture activates the highest version | The same assertions, but **none now covers version 1**, where the second find is. |
| `TestZoneDelayIsALowerBound` | Another round trip gives the same 3 ms | As strict. |
| Golden files, `golden_test.go`, the two fuzz tests, `advanceClock` | New fields and entries, and a moved statement | As strict. |

The three weak checks are now as strict as the table asks, and found no bug:

- A timestamp may decrease only across a committed `TimeSetBack`, and not below its time. A refund or the end of a hold may inherit an older one from its subject. Of seeds 1 to 2,200, only one has such a decrease.
- `checkSaleTime` allows the smaller of `maxJump` and 3 s, and nothing for a decline by a purchase limit.
- Each test of `grouptime` runs at every cluster version. At version 1, `IsAhead` must be false, because readings have no round trip.

No random run of the simulator bounds a timestamp from below, which is why it missed the finds.

## Untried leads

- Since 0cb0e5de, every write waits for recent readings. Its effect on failover time under heavy load was not measured.
- At version 1, a reading that is over 1 s late could cause a false `clocks_disagree` at a leader that has never heard two members.
- Wrong clocks were not tested on real processes. Replaced sales and abandoned requests were tested only by the history checker, and bundles at a sell-out not at all.
