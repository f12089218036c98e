# A silent first name server stopped snapshots and new clients

**Found by** an independent tester of the network (a model).

**Symptom.** With lookups that succeed after 5 s, every snapshot stream and every dial of the Go client ended with `lookup ...: i/o timeout`.

**Cause.** The dial timeouts, 5 s and 1 s, included name resolution. Each attempt cancelled the lookup before the resolver asked its second server.

**Fix.** Only the resolver's own timeouts bound a lookup. Nodes bound a connect by its SYN retransmissions, and the client starts its timer at the first connect.
A longer timeout was rejected: it fails again with a third server, and slows the retries on a dead link.

**Tests.** `TestStreamOpensAfterSlowNameResolution`, `TestClientConnectsAfterSlowNameResolution`.

**Cost.** A node's connect to a silent address lasts up to 7 s instead of 5.
