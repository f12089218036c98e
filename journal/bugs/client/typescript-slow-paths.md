# The TypeScript client hung on slow paths (N152), and two examples misled (N172)

**Found by** two independent testers (models). The first two defects had been fixed in the Go client only.

| Symptom | Cause | Fix |
|---|---|---|
| With name lookups of 2 s, none of 700 calls committed. | Any attempt's timeout ended a pending connect, and a new call always had the shortest timeout. | The endpoint has its own connect timeout, which doubles up to 16 s. |
| A feed page that took over 14 s was requested for ever. | The attempt's timer ignored progress, and the window of 64 KiB allowed 320 KB/s at 200 ms. | Each chunk restarts the timer, and that of the `PING` behind it. The window is 16 MiB. |
| No TLS on Node.js 22.8 | `allowPartialTrustChain` exists in 20.18 and from 22.9. | `engines` and the guide exclude 21 and 22.0 to 22.8, none of which was a long-term release. Verifying certificates in the client instead would have meant turning off Node.js's own check. |
| A write with an aborted signal threw a bare `TimeoutError`. | An early return skipped the classification. | It throws `OutcomeUnknownError`. |
| `examples/checkout` could not buy during a sale. | It sent the list price. | It sends the current price. |
| `openapi.yaml` refused a bulk creation with a `sale` and a refund's key record, and allowed 10,000 names in an availability lookup. | It was not updated with those features. | Corrected. CI does not yet compare it with real exchanges. |

**Tests:** "new calls do not keep a slow name lookup from ending", "a response that keeps arriving outlasts the longest timeout" and "an aborted write" in `clients/typescript/test/retries.test.ts`; `TestExamplesBuyAndCapture`.

**Cost:** a response that keeps arriving can outlast `retryTimeoutMs`. A `signal` still ends it.
