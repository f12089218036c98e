# A proxy configuration that hides failures

With a stock configuration, a paused leader made a tenth of shoppers time out for 12 s. The goal: a client that never
retries sees no error, and stays within 500 ms. Figures are from HAProxy 2.6.12 at 5,000 checkouts/s, with ten nodes, the proxy and the
generator on ten cores of a busy machine.

## Finding the leader

`/v1/routing` needs a token, which would put a secret that rotates into the file. So each group is a backend whose health
check, `/healthz?leader_of=GROUP`, passes only at the leader. The members are its backup servers.

## Requests in flight to a killed node

Wrong guess: `retry-on empty-response` covers them. HAProxy 2.6 does not retry after a read error (`http_wait_for_response`); it
closes the client's connection. With 16 shoppers, a kill gave up to 10 of them EOF, over HTTP/1.1 and HTTP/2 alike.

| Design | Errors at a kill | CPU per request, three alternating runs |
|---|---|---|
| One hop | Yes | 116, 119, 117 µs |
| A second hop inside the process, over HTTP/2 | Still EOF | Not measured |
| A second hop over HTTP/1.1, where that close is an empty response | None | 172, 181 (4.8% steal), 182 µs |

The last is the default, and the first is `--single-hop`. The hop also retries the 429 of a member that is cut off from its peers,
which `retry-on` cannot name. Only a backup server's 429 is retried, so a leader's load shedding is not multiplied.

## Backup servers and the timeout of one attempt

| Design | Result |
|---|---|
| Backups that track a 100 ms liveness check | A spurious 503 on a busy machine, presumably when a stall failed every check at once |
| Backups without checks, 250 ms | Longest wait 375 ms at a kill, 549 ms at a pause: some requests hit a paused node twice |
| The same with 350 ms and `observe layer4` | 360 to 548 ms at a kill, 428 to 869 ms at a pause (up to 3.7% steal). HAProxy waits `timeout connect` after each dead backup. |
| **Tracked backups, unchecked servers when a group has none, 250 ms** | 243 to 295 ms at a kill, 319 to 367 ms at a pause (at most 1.1% steal) |

Not solved: a zone that the proxy reaches but its peers do not passes the liveness check, so waits reach 560 to 828 ms, without errors.
