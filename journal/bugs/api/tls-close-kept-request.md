# With TLS, an orderly HTTP/1.1 close did not cancel the request (N105)

**Found by** an independent tester of the network (a model).

**Symptom.** A client of Python's asyncio timed out and closed its connection. The SKU then sold out, the node stored `out_of_stock`, and a retry after the restock replayed it.

**Cause.** A node tells a close from a half-close by sending the constant start of the response, which a closed socket answers with a reset. It sent all of that at the TLS close_notify.
A client that still read during its TLS shutdown consumed it, and so closed with a FIN, which the node ignored.

**Fix.** The Loop reports the FIN as well, and each of the two events sends one byte of `HTTP/1.1 `.

| Rejected option | Reason |
|---|---|
| Probe only at the FIN | asyncio sends no FIN until it receives something. |
| Cancel at the close_notify | TLS 1.3 permits a half-close, and the API promises such a client its response. |

A client that sends its FIN, reads the probe, and only then closes puts nothing more on the wire. [A later fix](close-without-event.md) covers that.

**Cost.** None for a client that waits.

**Test.** `TestOrderlyTLSCloseCancelsRequest`.
