# A close behind pipelined requests, or after a half-close, did not cancel the request

**Found by** an independent tester of the core (a model), after [N105](tls-close-kept-request.md).

**Symptom.** An HTTP/1.1 client closed its connection, the SKU went off sale 0.5 s later, and the node stored `not_on_sale`. The client had either pipelined over 16 KiB, or half-closed and read until its timeout.

**Cause.** The gateway confirmed a client to the leader unless an event had cancelled its request. A connection that is not read hides its FIN, and a close after a half-close sends nothing.

**Fix.** For such a connection, the gateway answers the leader's query only once TCP has acknowledged a byte that was sent after it. A closed socket answers that byte with a reset.
The bytes are those of `HTTP/1.1 `, and concurrent queries share one.

**Rejected.** Reporting the FIN of an unread connection misses one that waits behind the client's unsent requests. Periodic probes leave a gap, and run out of bytes.

**Cost.** Other connections pay nothing. On these, a decline takes a round trip to the client, and up to 40 ms for a delayed acknowledgment. A request has bytes for six to nine rounds of queries.
After those it stores no decline and gets 503, which a half-closed batch with many consecutive declines can reach.

**What the first fix missed.** Another independent tester (a model) stored a late decline in two more ways.

- The parts of a batch of over 640 KiB did not inherit the probe.
- An HTTP/2 connection that is not read, because it is throttled or does not take its output, hides an RST_STREAM. Its client must now answer a PING, which follows the reset. A decline there waits behind the connection's unread input.

A connection also keeps needing probes after a pause, until its socket has no unread input.

**Tests.** `TestCloseWithoutEventIsNotConfirmed`, `TestWaitQueryIsConfirmedOnlyByClientProbe`, `TestPartsOfLargeBatchProbeTheirClient`, `TestResetBehindPausedReadsIsNotConfirmed`.
