# HAProxy reported committed writes as refused

**Found by** an independent tester of the clients (a model).

| Symptom | Cause | Fix |
|---|---|---|
| 400 after a half-close | `abortonclose` | The first hop keeps it only for `PATCH`. Where it remains, the answer is 503. |
| 401 during a token rotation | A resent copy's refusal was passed on | 503 after any retry |
| 412 after a leader's death | A failure on a reused connection became `REFUSED_STREAM`, and the client resent | Requests that are sent once get a new inner connection, and the Go client distrusts that code. They take that hop with `--single-hop` too. |

**Cost.** The proxy finishes the requests of HTTP/1.1 clients that have left. That [filled it during an outage](proxy-kept-abandoned-requests.md), so every backend has `abortonclose` again.

**Tests.** `TestHalfCloseIsNoRefusal`, `TestRefusalOfResentWriteIsUnknown`, `TestPatchToFailingNodeIsSentOnceWithSingleHop`, `TestRefusedStreamMayHaveExecuted`.
