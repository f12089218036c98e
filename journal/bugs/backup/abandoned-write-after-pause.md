# A write that was abandoned in a paused node's socket stored a decline

**Found by** independent testers of the core and of the clients (models).

**Symptom.** A client sent a checkout to a paused node, and closed after 0.5 s. The SKU went off sale 7 s later. The node resumed and stored `not_on_sale`, which the retry replayed.

**Cause.** The node started a request before it learned of the departure. An HTTP/2 reset can be megabytes behind, and an HTTP/1.1 FIN may be a half-close until output gets a reset.

**Fix.** A keyed write or batch whose head may be older than 500 ms waits for [the probe of a patch](../api/patch-after-lost-fin.md) (`api/delayed.go`), which here accepts a half-close.
The requests of one read share a `PING`, and an answer covers its connection for 500 ms, so pipelined requests are not probed one by one.
Shorter delays are left to [the leader's confirmation](../commit/decline-after-disconnect.md).

**Rejected.** Counting the 5 s timeout from the arrival, as for a patch, covers no pause under 5 s. After a longer one it refuses all waiting clients, since the arrival's only bound
is the start of the pause. Dropping requests at a FIN would refuse half-closed clients.

**Not covered.** A proxy answers the probe for a client whose departure it has missed.

**Tests.** `TestDelayedHTTP1WriteStartsOnlyForWaitingClient`, `TestDelayedHTTP2WritesStartAfterOnePingUnlessReset`.

**Cost.** A round trip for delayed writes and [stalled uploads](../api/probe-failed-slow-uploads.md), and a clock read per write. Probed requests count toward the node's buffer limit, which holds about 30,000.
After a pause of 2 s, all of 6,000 waiting checkouts committed as fast as before, in four runs with each protocol.
