# One group's outage stopped all checkouts through HAProxy

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** One of three order replica sets was killed at 1,500 checkouts/s, from HTTP/1.1 clients that close after 500 ms. After 10 s, no checkout of the healthy groups was answered.

**Cause.** [An earlier fix](proxy-refuses-committed-writes.md) turned off `abortonclose` in the first hop, so that a half-closed client got its response. A closed client sends the same FIN.
The proxy therefore resent each abandoned request for over 10 s, and those occupied its 4,000 connections. Such a request could also store a decline long after its client had left.

**Fix.** Every backend has `abortonclose`, also for requests that are sent once. HAProxy's 400 for the FIN still becomes 503 `unavailable`. The tester's script then had 100% of the healthy groups' checkouts answered.

**Cost, still open.** Through the proxy, a client that closes its sending side gets 503 with an unknown outcome instead of its response. It must keep that side open, or use a node.

| Attempt to keep both | Result |
|---|---|
| Pass the FIN on, so that the router finishes only its current round | With `abortonclose`, HAProxy 2.6.12 resets the server connection and answers at once, also with `timeout server-fin`. |
| Limit the request with `timeout client-fin` and `server-fin`, without `abortonclose` | Neither applies: all six attempts were sent. |
| Probe the client with an interim response (not tried) | A rule can send only 103, which some clients take for the final response. |
| Keep abandoned requests while the proxy has room (not tried) | They could still store a decline 10 s after their clients left. |

**Tests.** `TestClosedConnectionCancelsRequest`. `TestHalfCloseIsNoRefusal` now expects 503 `unavailable` for four kinds of write. Its former expectation of the node's response for a checkout
is the expected failure `TestHalfClosedClientLosesResponseAsExpected`.
