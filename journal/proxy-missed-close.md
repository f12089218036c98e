# HAProxy does not cancel a request whose client closes while it is forwarded

**Found by** an independent tester of [the cancellation in the proxy](proxy-kept-abandoned-requests.md) (a model).

**Symptom.** Clients closed within 0.5 ms of their requests, and the SKU went off sale 1.5 s later. Up to 1 of 300 waiting checkouts then stored `not_on_sale`, and up to 16 with a paused proxy
(second release: 21). At a node, none of 2,700 did.

**Cause.** HAProxy 2.6.12 logs the close, but keeps the stream on its shared HTTP/2 connection, also to a Go `net/http` server. That it sends no reset was inferred, not captured.

**Not tried.** A connection per request would make the close visible, at the cost of a handshake for each checkout. The patches' barrier would add 20 ms to each.

**Test.** The bug is open, as a case of [a hidden disconnect](decline-after-disconnect.md), whose script is expected to fail.
