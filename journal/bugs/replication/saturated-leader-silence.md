# A saturated leader was replaced during one long iteration

Found by `TestSaturationDoesNotKeepReplacingLeaders`, after larger disk epochs had moved its timing. With shared cores, 3 of 48 seeds
failed before that change, and 6 after it.

**Cause.** The allowance of twice the member's latency had to cover both that latency and its silence. One iteration took 0.57 s, and the next 2.66 s.

**Fix.** The latency is excused in full, and the silence may be four times as long. Excusing only the latency left 2 failures; now 1 of 48 remains, in which the leader
falls silent before it has reported its saturation. Cost: a leader that is paused while saturated is replaced later, by three times its latency.

**Test.** `TestSaturationDoesNotKeepReplacingLeaders/shared_cores`.

**Limit.** In 2 of 120 seeds, the first 0.4 s of the overload still replace the leader (`TestSuddenSaturationReplacesLeaderAsExpected`). Three such runs were traced.
The leader's last probe reported a load of 0, 21 and 44 ms, below the 50 ms of saturation, and no other arrived for over 200 ms. To its followers that equals a pause
of a busy leader, which they must replace in that time. A threshold of 12.5 ms left 1 of 120, and was not kept, because it delays that replacement for every moderately busy leader.
