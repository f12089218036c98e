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

Not solved by that: a zone that the proxy reaches but its peers do not passes the liveness check, so waits reach 560 to 828 ms, without errors.

## A cut zone, a slow cluster, and TLS

The figures below are from four vCPUs shared by ten nodes, the proxy and the generator, with API TLS and 2 to 20% steal time.
Two tests had each failed once in seven runs on a starved host. With 24 busy loops on the four cores, the shoppers' test got 429s in
one of two runs, and the TLS test did not end within 8 minutes.

**The guess was `timeout connect 150ms`. The larger cause was TLS itself,** under which the proxy had never been loaded. At 600 checkouts/s
it collapsed without any fault (waits of 8 to 56 s). Single runs of 3 s:

| Configuration | Idle proxy; idle nodes (0.56 cores without a proxy) | At 600/s: connections opened per second; longest wait |
|---|---|---|
| Checks over TLS | 1.25; 1.22 cores | Thousands; 8 s |
| With `proto h2`, so that requests share a connection during its handshake | 1.03; 1.17 cores | 310; 733 ms |
| Plain checks alone | 0.07; 0.67 cores | 365; 63 ms |
| **Both** | 0.09; 0.76 cores | 367; 50 ms |

A check opens a connection, and its handshake cost HAProxy about 5 ms. A node now answers a plain `HEAD` of `/healthz` or `/readyz` on its
TLS address. It must not answer a plain `GET`: a Go client behind a plain proxy probes the nodes' own addresses with that, and would
then route to them. A forged answer to a check only changes which verified node gets a request.

**Fixed timeouts fail a cluster that is merely slow.** With 280 ms between peers, all 27 attempts of 250 ms expired, although one of 300 ms
would have succeeded. HAProxy cannot vary a timeout between its own retries, so the first hop stamps the request, and the second sends
one that is older than 400 ms to a backend whose timeout is half that age. The first version made one attempt per round, at a ready node,
and gave a 503 in one of three runs beside 48 busy loops. HAProxy's log of the other two showed that all nodes fail `/readyz` during a slow
failover, so those few attempts went to unchecked servers, two fifths of them in the failed zone. Now a round has three attempts, at live nodes.

**The cut zone.** A cut leader passes `leader_of` until its quorum check, so the retry at 250 ms went to it again: it was the only active server.

| Option | Verdict |
|---|---|
| A check for isolation | Not built: a node knows that only after 400 ms. |
| An attempt timeout of 350 ms | Not built: it still races with the checks. |
| **A backend per group and zone, with `balance first` and the other zones' members as ordinary servers** | The retry leaves the zone whatever the checks say. 329, 396 and 426 ms. |

An isolated node now answers 503 instead of 429, so the rule that told its 429 from a leader's is gone. That rule missed a leader which
was isolated before it failed its check. The proxy's CPU time per request was not measured again with the stamp and the additional rules.
