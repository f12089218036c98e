# Both clients stayed at a node that was cut off from its peers

**Found by** an independent tester of the clients (a model). An earlier one had seen the third symptom (N175).

| Symptom | Cause | Fix |
|---|---|---|
| Behind one name with five addresses, the Go client failed all 53 availability lookups of 40 s. | A connection stayed while it answered `PING`, and only a failed dial changed the address. | An endpoint's connection that yields only timeouts and 5xx for 2 s is drained, and the next dial prefers another address. |
| Behind a TCP load balancer, the TypeScript client committed 0 of 139 checkouts. | The same. It also dialed a name's first address every time. | The same rule. Each connection starts with the address that was used least recently. |
| While one group was down, dead endpoints got their full share of the TypeScript client's calls. | That group's timeouts made all endpoints avoided, which was the same state as a connection error. | A connection error makes an endpoint unreachable until a background probe is answered. |

**Why not `GOAWAY` from the node.** It would serve other clients too. But the two survivors of a replica set are as isolated as a node that is cut off, so they would end thousands of connections in a real outage.
The node has no memory of a client with which to back off, a gateway has no replica set, and the Go client would have dialed the same address again.
A client knows whether any of its calls succeeds. One failed group among several causes no reconnection, and a total outage causes one after 2, 6 and 14 s, and then every 16 s.

**The first fix was incomplete,** as another tester (a model) showed. Any status below 500 counted as an answer, so one mistyped order ID a second kept both clients at the node: 0 of 260 and 0 of 275 checkouts.
Only a response that needs a quorum now counts: a success or a decline that is no replay, and no status or routing. Other responses count neither way.
A third tester (a model) kept the TypeScript client there with empty lookups, which it now answers itself, as the Go client does.

**Tests.** `TestClientLeavesAddressThatFailsAllCalls`, `TestReconnectionsBackOffAndNeedUninterruptedFailures`, and the three tests of these rules in `retries.test.ts`.
`go_client_stays_at_cut_off_address.py` now has 204 lookups and no failure.

**Cost.** Those handshakes, and one more atomic load per answer of an endpoint. A probe can keep a Node.js process alive for one attempt's timeout.

**Limit.** Another HTTP client behind a TCP load balancer still keeps its connection, unless the balancer closes those of a failed server.
