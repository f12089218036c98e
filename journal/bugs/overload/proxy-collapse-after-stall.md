# After a stall, the plain-HTTP proxy answered almost nothing (N140)

**Found by** an independent tester of retry storms (a model).

**Symptom.** After all nodes were paused for 2 s at 7,000 checkouts/s, almost none committed in time until the load stopped.

**Causes.** Both hops had accept queues of 4,000, which took longer than the clients' 500 ms. And once a fifth of its descriptors are open, HAProxy keeps no idle connection:
each request then needed a new connection to the second hop, and connections to the nodes needed new handshakes. That went on after a recovery, at 3,700 connections/s.

**Fix.** The accept queue has 512 entries, a thread accepts one connection per poll, the second hop has four listeners, and connections are reused up to 85% of the descriptors
([options and figures](../../decisions/overload/connection-storms.md)).

A burst also left 3,998 idle connections in the clients' pools, which would lock any other client out. Above 95% of the limit, a response now closes its connection.
Without a further limit of 200 new connections/s, that was a collapse of its own: TLS clients with a timeout of 10 s queued for room, and each response caused a handshake.

**Cost.** A burst of over 512 connections can wait 1 s for a SYN's retransmission.

**Tests.** `TestAcceptQueueIsShorterThanConnectionLimit`, `TestCrowdedProxyReusesConnectionsToNodes`, `TestIdleConnectionsDoNotLockOutNewClient`, `TestFullProxyKeepsConnectionsWhileItAcceptsMany`.

**What the first fix missed.** With reuse at any number of descriptors, two bursts of 3,900 lists left 4,000 to 7,000 idle HTTP/1.1 connections, and a third of 3,900 long polls then got 503. An independent tester (a model) found it.
Each such server now keeps 32 (`TestBurstLeavesFewIdleConnectionsToNodes`), so a larger burst of lists opens new connections. That test once counted 322 for a limit of 320: it had identified connections by source port, which repeats among nodes. It now counts the connections themselves, and 450 without the limit. As in the release, the descriptor budget has no share for idle connections:
a larger `maxconn` would keep the proxy from starting under a hard limit of 16,384.

The tester also saw `TestUnavailableGroupOccupiesStreams` pass without the stream limit, since the outage rule freed the streams. It now runs without attempt timeouts, and fails without that limit.
