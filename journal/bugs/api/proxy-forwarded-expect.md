# Through HAProxy, `Expect: 100-continue` turned a resend into a 500

**Found by** an independent tester of the clients (a model).

**Symptom.** With that header over HTTP/2 and without `Content-Length`, a checkout that needed a resend got an HTML 500, as did every `PATCH`.

**Cause.** HAProxy 2.6.12 answers and removes the header only for some requests. For the others, the next hop sends the 100, after which a retry fails. That was inferred from its behavior.

**Fix.** The proxy deletes the header once it has the body. The tester's five checkouts then got 201.

**Remaining.** HAProxy sends such a request no 100 before its body, so a client that waits without a timeout gets 408, which stores nothing. No rule runs that early. `TestRequestWithoutLengthGetsNoContinueAsExpected` shows it.

**Tests.** `TestRequestWithExpectIsResent`, whose `PATCH` failed without the fix, and `TestHTTP1ClientGetsContinueBeforeItsBody`.

**Cost.** An unknown `Expect` value is ignored through the proxy, and not refused.
