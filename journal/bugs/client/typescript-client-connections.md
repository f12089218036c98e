# The TypeScript client relied on defaults of node:http2

Found by using the client against `dev`, with Node.js 20.20 on a crowded machine. Each row has a test that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| No TLS connection with `api-bundle.pem` | The bundle has no authority, and only plain HTTP was tested. | `allowPartialTrustChain`, which needs Node.js 20.18 |
| After one body of 20 MB, every call failed with `ENHANCE_YOUR_CALM` | Unsent bodies count against `maxSessionMemory`, 10 MB by default, and the session did not recover. | A limit of 1,000 MB |
| After 2^30 requests on a connection, every call failed | The session stays open without stream IDs. | A stream error other than a timeout or an abort closes the connection. |
| The process stayed alive after a call to a machine that drops SYN | Neither `unref` nor `session.destroy` ends a pending connect. | The socket has its own `AbortSignal`. |
| `checkOut(undefined, ...)` bought for the customer "undefined", and `cancelKey(customer, undefined)` answered `cancelled` | `encodeURIComponent` converts any value. | Path values must be strings. |
| A proxy's JSON 409 was a decline, and its JSON 502 ended a consumer | Any JSON counted as a node's problem. | It needs the response's status and a `code`. |

## Bursts

Calls that start together block the event loop beyond their own timeouts. The `PING` then times out too, which destroys a healthy connection,
and the retries repeat that. Single runs, over three endpoints:

| Calls at once | Before | With at most 100 attempts per turn of the loop |
|---|---|---|
| 20,000 | 12.0 s, 68,320 requests, 9 connections | 3.1 s, 20,000 requests, 3 connections |
| 60,000 | Not finished after 60 s | 9.9 s, 60,000 requests, 3 connections |

A limit on the attempts in progress was not built: calls to one unavailable group would take every slot.
So a burst still queues behind the stream limit of one HAProxy connection: 20,000 calls took 17 s and 39,085 requests, and all committed.

Killed, paused and gracefully restarted nodes showed no fault before or after: about 20,000 checkouts each committed once, and reached one of three partitions once.
