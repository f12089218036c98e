# HAProxy does not cancel a request whose client closes while it is forwarded

**Found by** an independent tester of [the cancellation in the proxy](proxy-kept-abandoned-requests.md) (a model).

**Symptom.** Clients closed within 0.5 ms of their requests, and the SKU went off sale 1.5 s later. Up to 1 of 300 waiting checkouts then stored `not_on_sale`, and up to 16 with a paused proxy
(second release: 21). At a node, none of 2,700 did.

**Cause.** HAProxy 2.6.12 logs the close, but keeps the stream on its shared HTTP/2 connection, also to a Go `net/http` server. That it sends no reset was inferred, not captured.

| Failed attempt | Result with a paused proxy |
|---|---|
| `http-reuse safe` | 66 of 1,800 retries were declined, against 37 without it. |
| HTTP/1.1 to the nodes, where a close ends the connection | None of 1,800 was. But each concurrent request then needs a handshake: with TLS at 1,000 checkouts/s on a busy machine, over 85% failed in two runs, against none with HTTP/2. |

**Not tried.** The patches' barrier would add 20 ms to each checkout.

**Test.** The bug is open, as a case of [a hidden disconnect](../commit/decline-after-disconnect.md). `e2e/testdata/knownissues/proxy_misses_close.py` is expected to fail.
