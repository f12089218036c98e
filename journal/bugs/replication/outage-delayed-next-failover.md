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

**Limit.** Serving the resumed nodes can really saturate a leader. With ten nodes on three busy cores, one had iterations of 50 ms and a log write of 320 ms when it was paused,
and the node that had seen no outage allowed it 4.9 s. That is the documented timeout of a saturated leader. Deriving the allowed silence from the round trip alone, without the disk's delay, would about halve it; that is untried.
