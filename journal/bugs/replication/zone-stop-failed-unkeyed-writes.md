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

## A gateway that has not heard of the transfer

One simulator seed in 60 still failed when nodes exited at once. A gateway without recent traffic sends its next write to the exited node, and then to the new leader. It cannot know that the first copy never arrived.
A new row or a matching `If-Match` proves that, so those succeed. But a creation that includes an existing row gets 503, as does a `PATCH` that deserves 412. A retry gets the right answer.

- **Fix:** the gateway avoids that first copy. Unless members of the group have named its leader within the last 750 ms, and so will announce a change, it asks them first. After 250 ms without a hint it sends the write anyway.
  Each such write renews the subscription, so a steady writer waits once. No message is new, so it works with nodes of earlier releases.
- **Rejected:** a longer life for the draining node, which helps only gateways that send in that time; proving that a copy was not delivered, which `PeerDown` cannot; a `Ping`, which only order groups answer; and a broadcast by the stopping node, which misses a gateway that starts later.
- **Tests:** `TestRepeatedCreationAtIdleGatewaySucceedsAfterPlannedStop`, `TestUnkeyedWriteWaitsForHintOnlyWithoutSubscription`.
- **Cost:** one round trip for a patch or a bulk creation after 750 ms without one, unless the gateway's node leads the group.

**With both fixes,** the tester's script ran 88 stops on four saturated cores. Four writes failed together, when the failure detector replaced a starved leader outside any stop. One more failed in a run without logs, and is unexplained.
A transfer that is not part of a stop, such as the one back to a restarted node, still waits only 200 ms.
