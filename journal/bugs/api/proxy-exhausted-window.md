# One late response made a proxy connection lose all later bodies

**Found by** a model, which looked for the reason why the case of [N163](single-hop-lookup-stall.md) had failed once on a busy machine.

**Symptom.** With the cluster and HAProxy starved of CPU, 242 of 2,340 lookups got a head and no body, after 0.3 to 0.5 s and until the run ended. No storefront was paused.
Any request that shared the connection was affected, without `--single-hop` too, and so was 67b5aa4f. A client saw a lost connection, never a wrong answer.

**Cause.** HAProxy 2.6.12 enlarges a connection's HTTP/2 window from 65,535 bytes only after it has passed on some DATA. It does not count DATA for a stream that it has reset, which RFC 9113 6.9 requires.
A capture showed a new connection's first response, of 100 KB, arrive after the timeout of 250 ms, and no WINDOW_UPDATE follow. HEADERS need no window, so the proxy forwarded each later head, and could then no longer retry.

**Fix.** A node sends GOAWAY if a reset finds the connection's window used up, and the client has never enlarged it. The node reads the reset of that last response after it has sent it, so the rule applies before the next request.

**Wrong guesses.** That the proxy's timeout expired between two frames: pauses of HAProxy for 300 ms failed none of 4,512 lookups.
A relay that also delayed the node's SETTINGS did not show the bug.

**Rejected.** Counting the bytes of a reset stream as returned would exceed the window of a correct client.

**Tests.** `TestResetThatLeavesNoInitialWindowEndsConnection`. In [`haproxy_truncates_after_late_response.py`](../../../e2e/cases/operator/haproxy_truncates_after_late_response.py), 6 of 60 lookups failed in each of three runs, and none in three with the fix.

**Cost.** A correct client that cancels a response in that state reconnects once, and its requests finish. Requests that the proxy has already sent on such a connection still lose their bodies.

## Open: requests that are already on the connection

With 100 lookups/s beside the late response, an independent tester (a model) saw 1 of 100 lose its body in both of two runs, against 10 with 67b5aa4f.

- **Cause:** GOAWAY stops only new requests. The node still answers the others, and their heads need no window, but their bodies get none.
- **Attempt:** send no head while the initial window is used up, so that the proxy can time out and retry. The test's request then got no frame, and the package's other tests passed. It was not run with HAProxy.
- **Not adopted:** the attempt never sends the head, even to a correct client that enlarges the window later. A complete fix must queue heads, and there was no time for an independent test. `REFUSED_STREAM` would be false for a request that has run.
- **Test:** `TestRequestBesideResetStreamGetsNoBodyAsExpected`, whose client acts as the proxy does.
