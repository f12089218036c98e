# The Go client never fell back to HTTP/1.1 behind a silent proxy

**Found by** an independent tester of the clients (a model).

**Symptom.** Behind a plain HTTP/1.1 proxy that left the HTTP/2 preface unanswered, every call timed out. The first release worked there.

**Cause.** Only an error or a closed connection led to the fallback, and a timeout did not.

**Fix.** After a quarter of the dial timeout, a second connection asks for `/healthz` over HTTP/1.1. If that is answered and the preface is not, the client falls back.

**Rejected.** Falling back after every timeout: a paused node is just as silent, and would get HTTP/1.1 for a minute after it resumes, with its whole backlog.

**Test.** `TestClientUsesHTTP1IfProxyLeavesPrefaceUnanswered`.

**Cost.** The first connection through such a proxy takes one dial timeout, 1 s by default. A slow dial without TLS opens one more connection.
