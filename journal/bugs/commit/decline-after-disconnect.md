# A decline's cause arose after its client had disconnected

**Found by** the author of [the previous fix](decline-after-request.md) (a model). An independent tester of the core (a model) showed it for a request in a paused node's socket.

**Symptom.** A client disconnected while its checkout was delayed between nodes. The SKU was then off sale for a moment, and the retry replayed `not_on_sale`.

**Cause.** The leader regarded a request as waiting until its last copy expired, up to 1 s after the disconnect.

**Fix.** After the votes, the leader asks the gateway of each request that arrived before them whether its client still waits (`coordinator/confirmation.go`).
A relay forwards the query. Without a confirmation the transaction ends with no outcome, and the gateways resend its remaining requests. It is not retried in place,
because a transaction that a shortage has declined may still be in a list of retries. Permanent causes need no confirmation.

**Rejected.** A message on a disconnect travels behind the delayed request, and arrives after the decline. Letting any request confirm would accept a cause between two requests.

**Failed attempt.** Giving up after every timeout of 100 ms cost carts on slow links their position in a SKU's queue. The query is now repeated if no other request waits for the result.

**Tests.** `TestVoteAfterDisconnectStoresNoDecline`, `TestUnconfirmedDeclineBlocksNoOtherRequest`, `TestCustomersDeclinesAreConfirmedTogetherBySlowGateway` (sim).

**Not covered.** A gateway confirms a request until it sees the disconnect. That takes a round trip to a distant HTTP/1.1 client, also after a pause, and never happens if the
network or a proxy hides it. A node cannot probe a client behind a proxy. `e2e/testdata/knownissues/decline_after_disconnect.py` shows that; its control is the fixed case, and must pass.

**Cost.** Two message types in peer protocol 6. A decline takes another round trip between leader and gateway, and its customer's later commits wait for it: about 100 ms if the
gateway has failed, or three of its last round trips. A client whose every timeout is shorter than a vote [needs several retries](no-decline-behind-proxy.md).
