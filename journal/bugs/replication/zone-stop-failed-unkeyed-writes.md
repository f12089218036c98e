# Planned restarts of a zone failed `PATCH` and bulk creation (N166)

- **Found by** an independent tester (a model): SIGTERM to the leaders' zone failed about 27 writes of eight clients in 12 restarts, with 503.
- **Cause:** a draining leader transferred to its zone's other member, which was draining too and ignored it. The group committed nothing until the transfer's timeout of 250 ms.
  Other leaders' unkeyed writes need that group, and their own transfers wait for them for only 200 ms.
  Also, the Host read whether its replica had such writes before the replica had heard of the transfer, so it could miss one on another thread.
- **Fix:** a transfer to a member that has exited, or announces that it cannot lead, ends at the next tick, and a draining leader picks another. A draining leader's transfer starts only after the replica has answered its `TransferPending`.
- **Rejected:** preferring other zones. It does nothing for any other two nodes that stop together, and moves a leader away from its peers when only one node stops.
- **Failed:** that wait before every transfer. Two load simulations failed: a saturated leader had 10 leader changes instead of at most 9, and one on a slow link a p99 of 578 ms after 5 s. So a transfer for load can still miss a write on another thread, which then gets 503.
- **Wrong guess:** that a write in the replica's mailbox shows the second race in the simulator. That test passed without the fix, so the test asserts the order of the two steps.
- **Tests:** `TestUnkeyedWritesSucceedAcrossStopOfLeadersZone`, `TestTransferToMemberThatDrainsIsRedirected`, `TestTransferWaitsUntilReplicaRefusesUnkeyedWrites`.
- **Cost:** a planned transfer starts up to one tick (25 ms) later. The leader serves checkouts meanwhile. An impaired leader does not wait.

## Transfers that outlast the wait

A second tester (a model) still had 2 to 10 such 503s in 41 to 52 stops on loaded cores, against 12 in 45 on 67b5aa4f. The order and payment transfers together outlasted the 200 ms; one burst after 65 ms is unexplained.
Nothing applied twice.

- **Fix:** a draining leader whose replica reports such writes waits up to 2 s for them, and the node's 600 ms for its transfers start after that. No cycle of waits exists: a payment leader has no such writes.
- **Rejected:** a longer wait in every stop. A blocked replica would keep its group down, and each stop of a whole cluster, in which no transfer succeeds, would last that long.
- **Tests:** `TestPlannedStopWaitsForWitnessOfCreation`, `TestStopWaitsLongerOnlyForUnkeyedWrites`.
- **Cost:** a stop takes up to 2 s longer if such a write waits for a group that is down. New ones wait meanwhile, and all other requests are served.

With it, the tester's script ran 88 stops on four saturated cores, in a build that also had the attempt below. Four writes failed together, when the failure detector replaced a starved leader outside any stop.
One more failed in a run without logs, and is unexplained. A transfer that is not part of a stop, such as the one back to a restarted node, still waits only 200 ms.

## Open: a gateway that has not heard of the transfer

One simulator seed in 60 still failed when nodes exited at once. A gateway without recent traffic sends its next write to the exited node, and then to the new leader. It cannot know that the first copy never arrived.
A new row or a matching `If-Match` proves that, so those succeed. But a creation that includes an existing row gets 503, as does a `PATCH` that deserves 412. A retry gets the right answer.

A longer life for the draining node helps only gateways that send in that time. `PeerDown` is only a hint, and cannot prove that a copy was not delivered.
A fix needs the transport to report the messages that it has never written. `TestRepeatedCreationAtIdleGatewayFailsAfterPlannedStopAsExpected` shows it.

**Failed: asking for the leader first.** The commit "Ask for the leader before an idle gateway sends a write without a key" held the first copy until members had named the leader, unless they had done so within 750 ms.
Each such write renewed that subscription. It passed the test above, and the next commit but one removes it:

- The renewing query races with the first copy. If its answer has a new term, the gateway sends a second copy to the same leader, and the count is uncertain. `TestRegisteredOperationIsIdempotentAcrossRestart` showed that. A next attempt should renew only after the answer, or wait for every hint.
- Its queries shift every simulated scenario, whose setup creates rows. Five more tests then failed, and some packages were not run. `TestSlowParticipantIsNotSentItsBacklogAgain` was wrong, and is fixed.
  `TestTickDoesNotEndCampaignThatStartedWithIt` and `TestExpiringBundlesAcrossGroupsLeaveNoHoldWithoutOutcome` also fail without the change, with the seeds 6 and 4.
  `TestExpiriesOverVerySlowLinksLeaveNoHoldWithoutOutcome` and `TestExpiriesOfBundlesStarveDeclinesAsExpected` pass 12 seeds without it, and were not examined.

A `Ping` cannot replace the query, since only order groups answer it.

## The transfer back

A third tester (a model) found that the longer wait covered only half of a rolling restart. The transfer back to the restarted node still waited 200 ms, and failed 18 to 23 patches in three restarts with 30 ms between zones.
Every transfer of a leader that is not impaired now waits up to 2 s while it has such writes (`TestReturnOfLeadershipWaitsForWitnessOfCreation`).

## Three flaws of the wait

A model found these by reading, after a review had named the first. Each test fails without its fix. None explains a failure on real processes.

| Flaw | Fix | Test |
|---|---|---|
| A wait that ended without a transfer shortened the next one. | The count starts again after 8 protocol ticks without a `TransferPending`. A shorter gap keeps it, so a successor that lags at times cannot make the wait endless. | `TestAbandonedHandoverDoesNotShortenNextOne` |
| A draining leader forgot the follower that had failed to take over during the wait's first tick, and chose it every time. | It keeps that ID while there is another candidate. | `TestDrainingLeaderTriesAnotherFollowerAfterFailedTransfer` |
| With protocol ticks of 100 ms or more, the replica's answer had always expired. The transfer started after 1.6 s at a link delay of 200 ms, but a node waits only 600 ms. | A draining leader tries at every tick of its Host. | `TestDrainingLeaderOfSlowSetStartsTransferAtNextTick` |

## A write on another thread

Two of 14 runs beside busy loops failed 5 patches and 1, without a failover of the inventory group. The single one failed within 6 ms of a transfer back. The times of the other five were not kept.

- **Cause:** a transfer outside a stop does not wait for the replica's answer. The replica reported a new write only at the end of its Flush, after it had posted the proposal, and could lose its core in between.
- **Fix:** the replica sets that flag before it starts a write, and then reads one that the Host sets before it reads the first. So the write is refused and sent again, or the transfer waits. A creation of accounts needs a later step for its decision, so it has no such race.
- **Evidence:** with a sleep of 10 ms in that place and one client, 3 and 2 patches failed in two runs of 12 restarts, and none in two runs with the fix.
- **Wrong guess:** that the simulator can show it. Its steps are atomic, and a write in a blocked replica's mailbox failed in none of 180 transfers back.
- **Test:** `TestTransferWaitsForWriteThatIsAdmittedBeforeFlush` covers the two flags, but not the participant's call.
- **Cost:** two atomic operations per patch or creation of SKUs.

**A transfer that outlasted the refusal.** An independent tester (a model) delayed each peer message by 60 to 100 ms, and 2 to 9% of the patches around planned stops got 503. The leader refused such writes for 200 ms from the transfer's start, accepted them again, and then stepped down.
It now repeats the announcement while the transfer runs (`TestUnkeyedWritesSucceedAcrossTransferOnSlowLinks`). A stop whose writes outlast the drain's 2 s still fails them.
