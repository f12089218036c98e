# One failover stopped all checkouts through `haproxy --certificate` (N138)

**Found by** an independent tester of retry storms (a model).

**Symptom.** The order leader was replaced within 300 ms. At 4,000 checkouts/s without retries, none committed afterwards, and the proxy used its three cores.

**Cause.** HAProxy accepted up to 4,000 connections and ran their handshakes in order, also for clients that had left. Each timeout closed a connection, so each request needed a handshake.

**Fix.** The accept queue has 96 entries, and a thread with 48 handshakes in progress resets new connections, but only while clients abandon requests.
[The decision](../../decisions/overload/connection-storms.md) has the options, among them a fixed rate that failed on one core.

**Cost.** A burst of over 96 connections can wait 1 s for a SYN's retransmission. While any client times out, a burst of others can get resets.

**Test.** `TestHandshakeQueueIsShortOnlyWhileClientsTimeOut`.

**What the first fix missed.** An independent tester (a model) opened 50 silent connections and abandoned a request every 2 s. An idle proxy then reset 20 of 20 new clients,
because accepted minus established connections includes those that wait for their clients. HAProxy 2.6 has neither a handshake timeout nor a sample of its run queue, and `defer-accept` yields to one byte.
The rule now uses the queue's order: a reset also needs 48 connections accepted after the newest that finished its handshake, and 48 accepted within 300 ms.
A thread therefore accepts at least about 160 per second, which a very slow key could not sustain. A burst of 48 silent connections still causes resets for up to 600 ms while clients time out.
The tests are `TestSilentConnectionsBeforeFinishedHandshakeCauseNoReset` and `TestOldSilentConnectionsCauseNoReset`. The first test had asserted the wrong reset, and now opens its burst last.

The tests first widened the window of 2 s to an hour, and a reviewer (a model) showed that they then passed with `client_left_at` set 10 s early. They now keep the window and freeze the clock that it reads:
at 2 s after the client's timeout the proxy resets, and at 3 s it does not (`TestOldClientTimeoutCausesNoReset`). A reset is still shown only with a longer period than 300 ms, since a test cannot set the clock of a rate.
