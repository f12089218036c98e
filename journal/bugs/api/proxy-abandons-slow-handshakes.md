# Through HAProxy, the p99 can stay near 175 ms after a stall (open)

**Found by** the [runs for the speed goals](../../experiments/performance/speed-goals-since-67b5aa4f.md#noticed): in two of five runs at 6,000 to 7,000/s, with a p50 of 20 ms.

**Attempt.** Six runs with 18 stalls, and a log of the proxy's retried requests, did not repeat it. The p99 was normal again after each stall.

**Probable cause.** Those logs have up to 800 such requests per second during a stall. In a sample of twelve, each had waited 150 ms, the `timeout connect` of the quick attempts, and then took about 20 ms at the next server.
That timeout covers the TLS handshake, and HAProxy then discards the connection. A thread that has lost its connection to a leader therefore gets no new one while handshakes take that long. Why they would keep doing so is not known.

**Rejected** by reading: a longer timeout. A request must leave an unreachable node, and succeed elsewhere, within its client's 500 ms.

**Test.** `TestSlowHandshakeIsAbandonedAsExpected` shows the discarded handshakes, but not a lasting delay at a real node.
