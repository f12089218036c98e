# A patch whose client's FIN was lost overwrote a later one

Superseded by [`PATCH` requires `If-Match`](../../decisions/api/patch-requires-if-match.md).

**Found by** an independent tester of the clients (a model), after the fix in [patch-passes-later-patch.md](patch-passes-later-patch.md).
A node lost its network for 3 s with an HTTP/1.1 `PATCH` in progress. The client gave up, and patched again elsewhere. The first patch then replaced the second.

**Cause.** The first fix took a socket without a FIN as proof of a waiting client. The peers reconnected before the FIN was retransmitted.
A second read of the version also reused the proof of the first.

**Fix.** After each read, the node sends one more byte of the response, and waits for TCP to acknowledge it. A closed socket sends a reset instead.
Only `HTTP/1.1 ` is known in advance, so a tenth read gives 503. Continuing with a `100 Continue` [broke Node's `fetch`](distant-patch-starved.md).

**Cost.** A round trip per attempt, and the client's delayed acknowledgment, typically up to 40 ms on Linux. Not measured.

**Tests.** `TestPatchWaitsForUnreachableHTTP1ClientAfterEachVersionRead`, `TestProbesLeaveHTTP1ResponseValid`, and for the gateway's part
`TestPatchWritesOnlyAfterItsCallerConfirmsEachVersionRead`.
