# After a stall, a node with TLS completed no handshake (N139)

**Found by** an independent tester of retry storms (a model).

**Symptom.** After a pause of 1 or 2 s, a node on two cores answered no HTTP/1.1 client until the load stopped, even at 1,500 checkouts/s.

**Cause.** Handshakes ran in order of arrival, behind 2,048 others and an accept queue of 4,096. That wait exceeded the clients' 500 ms, and the node computed each handshake although the FIN had arrived.

**Fix.** The listener accepts only when a CPU slot is free, closes a connection whose client has left, and [shortens the kernel's queue to 50 ms of work](../../decisions/overload/connection-storms.md), which has the failed attempt and the figures.

**Cost.** Two `TCP_INFO` calls per connection. In a lasting overload of handshakes, a new connection waits for its SYN's retransmission.

**Tests.** `TestHandshakeOfDepartedClientIsNotComputed`, `TestAcceptQueueIsShortOnlyWhileHandshakesAreSlow`, `TestBacklogKeepsAcceptDelayBelowClientTimeout`.

**What the first fix missed.** It shortened the queue although no client left. With 400 closed-loop TLS clients on one core, an independent tester (a model) saw 8 to 11% of the requests take over 1 s, and none in the release.
The first reduction now needs a tenth of a window's clients to have left, or a wait of 400 ms (`TestBacklogShrinksOnlyOnceClientsLeave`). A short queue hides timeouts, so it stays short until the overload ends.
With only that change, the virtual-time test saw waits of 508 ms: timeouts emptied the queue, and the backlog doubled. It now doubles only after a window without them that ends below 50 ms.
