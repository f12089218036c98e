# A node that was cut off only from its replica set stayed ready (partly open)

**Found by** an independent tester (a model), also in the last release. A payment node lost its links to the other four. `/readyz` stayed 200, while every read of a charge there got 503, a lone one after 5 s.

**Cause.** `/readyz` pings the order leaders, which reach the payment groups over their own links. Only the gateway knew of the isolation.

**Fix.** `/readyz` and `node_ready` also fail while the node is isolated and hosts an active group. Spares, gateway nodes and nodes with only importing or retired groups are unaffected.

**Test.** `TestNodeCutOffOnlyFromItsReplicaSetIsNotReady`.

**Cost.** Such a node leaves the load balancer although checkouts could commit through it. So do the two survivors of a failed replica set in a large cluster.

## Open: the first call waits 5 s

An isolated node refuses a call at once only while an earlier one to that group is overdue, since it may still reach that group's leader. The earlier call waits for its timeout.
`TestFirstCallAtIsolatedNodeWaitsForTimeoutAsExpected` shows it. No fix was built. These were rejected by reasoning:

| Option | Why not |
|---|---|
| Refuse all calls while isolated | The survivors of a failed set would stop serving healthy groups, and a node that still reaches its leader would fail for nothing. |
| End pending calls after 450 ms of silence | A 2 s stall of the other nodes would fail them, and so would a wait for a contended row. The gateway also recognizes an outage by calls that wait 2.5 s. |

A ping of each silent group could replace the waiting call as evidence, but the call that first meets the silence would still have to end early.
