# An abandoned patch overwrote a later one

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** independent testers of transactions, of the HTTP server and of the clients (models). After a node's pause, a `PATCH`
whose client had left replaced a later, acknowledged price, over both HTTP versions.

**Causes.** The patch's age came from `TCP_INFO`, which dates the connection's newest byte. And the gateway wrote on the condition of a
version that it could read after the client had left, while the reset or FIN was still unread, or still in the client's send buffer.

**Fix.** The event loop bounds the age of input from above: by the last poll that found the socket empty, and for a backlog by the size of the
receive queue. After each read of the version, the gateway returns the patch to the HTTP layer, which proves that the client still waits.

| Protocol | Proof |
|---|---|
| HTTP/2 | The answer to a `PING`, which follows any earlier `RST_STREAM` |
| HTTP/1.1 | The kernel has no FIN, and [TCP acknowledges a byte of the response](patch-after-lost-fin.md). A half-close counts as a departure, as before, and gets 503. |

**Cost.** One round trip to an HTTP/2 client per attempt of a patch, and one `ioctl` per connection and per backlog. Not measured.

**Tests.** `internal/api/patch_test.go`.
