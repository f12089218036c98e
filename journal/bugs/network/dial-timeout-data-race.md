# The Go client had a data race at its dial timeout

**Found by** an independent tester of the clients (a model): a storefront built with `-race` failed when a paused node resumed at the timeout.

**Cause.** The timeout's goroutine closed the named result `socket`, which [the fallback to HTTP/1.1](../api/unanswered-http2-preface.md) overwrote. It could have closed the wrong socket, or a nil one.

**Fix.** The results have no names. The client's other timers capture none. **Cost.** None.

**Test.** `TestFallbackAtDialTimeoutHasNoDataRace`, with `-race`.
