# One failover stopped all checkouts through `haproxy --certificate` (N138)

**Found by** an independent tester of retry storms (a model).

**Symptom.** The order leader was replaced within 300 ms. At 4,000 checkouts/s without retries, none committed afterwards, and the proxy used its three cores.

**Cause.** HAProxy accepted up to 4,000 connections and ran their handshakes in order, also for clients that had left. Each timeout closed a connection, so each request needed a handshake.

**Fix.** The accept queue has 96 entries, and a thread with 48 handshakes in progress resets new connections, but only while clients abandon requests.
[The decision](../../decisions/overload/connection-storms.md) has the options, among them a fixed rate that failed on one core.

**Cost.** A burst of over 96 connections can wait 1 s for a SYN's retransmission. While any client times out, a burst of others can get resets.

**Test.** `TestHandshakeQueueIsShortOnlyWhileClientsTimeOut`.
