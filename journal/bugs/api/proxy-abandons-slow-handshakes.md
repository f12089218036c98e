# Through HAProxy, the p99 stayed near 175 ms after a stall

**Found by** the [runs for the speed goals](../../experiments/performance/speed-goals-since-67b5aa4f.md#noticed): in two of five runs at 6,000 to 7,000/s, with a p50 of 20 ms. Six further runs did not repeat it.

**Wrong guess.** A TLS handshake keeps exceeding the connect timeout of 150 ms, and HAProxy discards it each time. Its test counted several handshakes for one request, but those were the attempts at different nodes.
A longer timeout was rejected, since a request must leave an unreachable node within its client's 500 ms.

**Cause.** A model repeated it with three threads, by pausing all nodes every 8 s. The delayed requests belonged to a few pairs of thread and server. `show fd` showed one connection for each, in its handshake,
with about 50 streams and a descriptor that nothing polled.

When all requests of a new HTTP/2 connection time out, HAProxy 2.6.12 keeps it as idle, with its handshake unfinished. If another thread takes it over, the handshake never resumes.
Each later request of that thread joins it, waits 150 ms, and succeeds at another node. Under load it always has a stream, so it is never closed. One thread cannot show this.

**Fix.** Shared TLS connections have a `pool-low-conn` that is never reached, so a thread takes no other's connection. No timeout changes.
`tune.idle-pool.shared off` was rejected by reading: it also covers the connections between the hops, where one thread's idle ones would occupy the second hop's limit.

Ten nodes, the proxy and the generator shared four cores of a machine with a load average of about 100. The builds alternated, and the figures are from 4.5 s after each pause of 2 s.

| Load | Before | After |
|---|---|---|
| 3,000/s, twice five pauses: pauses that left delayed requests | 4, with 262 to 1,520/s and a p99 of 171 to 196 ms | 0, with a p99 of 30 to 47 ms |
| The same: connections in a handshake, at most | 14, 4 | 0, 0 |
| The same: timely checkouts of the whole run | 69, 71% | 69, 69% |
| 4,500/s, ten pauses: those that left delayed requests | 9, with 539 to 2,225/s | 2, with 61 and 137/s |

The last row was overloaded in both builds, and the second build also ran beside compilers. Only 48% and 35% were timely, which decides nothing.

**Cost.** Each thread makes its own handshakes, so a lightly loaded proxy with many threads makes more. That was not measured.

**Not covered.** By reading, HAProxy ignores the setting while 85% of its descriptors are open. With the default limit, that takes thousands of lists or long polls beside a full proxy.

**Test.** `TestUnfinishedHandshakeBlocksNoRequestOfAnotherThread` failed five of five times without the fix. It replaces `TestSlowHandshakeIsAbandonedAsExpected`, which showed only that a request leaves a slow node, as it must.
