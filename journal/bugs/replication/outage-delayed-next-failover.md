# After a zone had resumed, the next failover took 3 to 5 s

**Found by** an independent tester of the clients (a model), with `e2e/cases/clients/failover_after_resumed_zone.py`.

**Symptom.** Zone b is paused for 6 s and resumes, `status --wait` passes, and the leaders' zone is paused. All checkouts wait 2.8 to 5.3 s.

**Cause.** A build that logged the detector's state on every node showed it. The first measurements after a pause contain the pause: round trips of 3.6 and 6.0 s, from probes that had waited
in a socket, and a log write of 6 s. Catching up puts one of the two nodes above `saturationAllowance` in the same ticks, so `updateLoadAllowance` took that latency for a queue's and allowed 6 s of silence,
which decays at half of real time. The resumed nodes gave that allowance to the healthy leader, and with a zone gone, a suspicion needs all three remaining members.

**Fix.** `outage` records a gap between a member's probes that the known load does not explain. Probes that arrive within the gap's length after it, at most 1 s, add no latency to the load allowance.
The reported load still counts. A long iteration also makes a gap, and is reported only afterwards, so the gap is no outage while the load allowance is twice its length, or at its maximum.
One rule covers a pause of either node and a partition, with no change of the protocol.

**A wrong first version** compared the end of the recovery with the current time. The last probe of a member that was paused within that second then counted in full once it had passed: the allowance jumped from 0.3 to 4.9 s.

**Rejected without a run.** Taking pauses out of the round trips themselves would hide a throttled node, whose slowness consists of pauses. Distrusting all links after any member's outage would let one
flapping follower remove a saturated leader's protection for good.

**Tests.** `TestCatchingUpAfterOutageDoesNotDelayNextFailover` (162 ticks before, against 6 without an outage), `TestLastProbeOfPausedMemberStaysDistorted` and `TestLatencyOfLongIterationIsExcused`.

**Cost.** For up to 1 s after an outage, a member that becomes saturated is excused only for its reported load.

## A second cause

With that fix the case's second failover took 0.26 to 0.47 s, but its third still took 1.8 to 4.6 s in five runs, two of them with the first version. Serving the resumed nodes had really saturated the leader for a moment: it had iterations of 50 ms
and a log write of 320 ms when it was paused. The node that had seen no outage allowed it four times that latency as silence, 4.9 s in all, although probes wait for no disk.

**Fix.** The extra silence is at most twice the load allowance, which measures the iterations. At the largest allowance that is the former bound of 4 s.

**Test.** `TestSlowLogOfBrieflySaturatedLeaderDoesNotMultiplyItsTimeout` (3.05 s before). The case then passed six runs of six. Of their 18 failovers, 16 took 0.18 to 0.38 s, and the others 0.56 and 0.98 s.
The host's load varied between 30 and 140 on these runs and the earlier ones.

**Cost.** A moderately saturated leader whose next iteration is over 24 times its longest recent one is replaced. The one-core, two-core and shared-core cases of `TestSaturationDoesNotKeepReplacingLeaders` passed with seeds 1 to 12.
[A slow leader on saturated cores](saturation-hid-slow-leader.md) is now replaced in most seeds, so that expected failure searches more of them.
