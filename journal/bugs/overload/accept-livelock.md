# A node only accepted and evicted connections, which took its storage's descriptors (N141, U23)

**Found by** an independent tester of retry storms (a model).

**Symptom.** Without TLS, a node at 15,000 checkouts/s committed nothing after a pause of 2 s. It held all 20,000 descriptors, and logged `too many open files` for two stores.

**Cause.** One iteration of a Loop ran every posted adoption and close, but read only 256 sockets. Unread connections had sent no token, so each new one evicted one of them.
An evicted connection stopped counting at once, but stayed open until its Loop ran, and nothing bounded that backlog.

**Fix.** A Loop has 64 adoption slots, and frees only 4 per iteration while it has unread sockets. The listener waits for a slot, so [the kernel's queue](../../decisions/overload/connection-storms.md) takes the excess.
At most 16 evicted connections await their close.

**Cost.** None on an established connection. A blocked Loop stops the listener after 64 new connections.

**Tests.** `TestLoopReadsEstablishedConnectionBeforeAdoptingStorm`, `TestEvictedConnectionsOfBlockedLoopsStayBounded`.
