# One wrong clock could open a sale early or late (U6, U7)

**Found by** the simulator (U6), whose check was then relaxed, and by reading (U7). A review of the journal (by a model) listed both.

| Trigger | Effect | Cause |
|---|---|---|
| The leader's monotonic clock jumps ahead (U6). | Sales opened and holds expired early. | It extrapolated all five readings. |
| Two members have been down since the leader's process started, and one of the others is slow (U7). | Sales opened late, and new holds had an early `expires_at`. | The lowest of three readings was the time. |

**Fix of U6.** Sales and expiries need the [confirmed time](../../decisions/commit/time-bounds.md), which no single monotonic clock advances. The simulator's check allows for jumps only at cluster version 1, or once three members of a group have had one.

**Fix of U7.** One slow clock beside two right ones gives the same readings as one right clock beside two that are equally fast, so no rule answers correctly in both. The leader now answers in neither:
new holds, and carts with a boundary between the two times, wait until a fourth member is heard or the clock is corrected. `status` reports `clocks_disagree`.

**Not covered.** If all three clocks differ, nothing suggests that the lowest is wrong, and it counts. Asking nodes outside the group would break the tie, but give the time a second definition.
The same holds if the two lowest agree. `TestTwoWrongClocksAmongThreeMembersDelaySaleAsExpected` shows a stored `price_changed` during a sale, with two clocks equally slow, unequally slow, and one slow and one fast.
Each set of readings also fits a correct lowest clock, for which that decline is right. Waiting whenever any two of the three differ would be safe, but was rejected on paper: a single fast clock beside an unheard member would then stop all holds.

**Tests.** `TestJumpOfLeadersMonotonicClockNeitherOpensSaleNorExpiresHold`, `TestSlowClockAmongThreeMembersCausesNoWrongAnswer` (sim); `TestTimeOfDownMembersIsConfirmedBesideSlowClock`.

**Cost.** Two equally fast clocks beside an unheard member now delay those requests, which were answered correctly. Holds also wait while the leader has had no majority's readings for 3 s.
