# Review of the connection fixes

The reviewer is a model that wrote none of the code. It compared 36d52c5e with the release 67b5aa4f, on real processes and HAProxy 2.6, for about 20 minutes.
The commits are 50793d67, 43bbe9c8, 0514437d, c2bf9420 and d8dea137. The machine had 32 vCPUs and a load average of 40 to 130, so only large differences in time mean anything.
No find loses data, and each has since been fixed. The scripts are in `e2e/cases`, and each passed once with `--control`.

## Regressions

Each script passes on 67b5aa4f.

| Script in `clients` | What happens | Runs | Cause |
|---|---|---|---|
| `haproxy_idle_connections_take_descriptors.py` | After two bursts of lists, 28 to 35% of 3,900 long polls get 503, below `--max-connections` (P128). | 2 of 2, and one with another client | With `tune.pool-*-fd-ratio` at 85 and 90, the `::unshared` servers keep 4,000 to 7,000 idle connections. `maxconn` leaves no descriptors for them. Without those two lines it passes. |
| `tls_clients_wait_for_syn_retry.py` | With 400 closed-loop TLS clients without keep-alive and a one-core node, 8 to 11% of the requests take over 1 s. The release's longest took 0.31 s. The median falls from 155 to 55 ms. | 3 of 3, alternating | `updateBacklog` shortens the queue once the wait exceeds 50 ms, even if no client has left. A dropped SYN costs 1 s. |
| `haproxy_resets_beside_silent_connections.py` | With 50 silent connections and an abandoned request in every 2 s, an idle one-thread TLS proxy resets every new client. Neither needs a token. | 2 of 2 | The limit counts accepted minus established connections, which includes clients that the proxy only waits for. The guide states the rule, but not that consequence. |
| `haproxy_refuses_start_for_one_name.py` | Nine nodes have IP addresses, and the name of a dead tenth is gone. HAProxy refuses the new file. | 2 of 2 | `listAddressMethods` does not count an IP literal as an address. |

## Incomplete fixes

Both store `not_on_sale` for a `PATCH` that was sent 0.5 s after the client had cancelled (P77).

| Script in `core` | Trigger | Runs | Cause |
|---|---|---|---|
| `closed_batch_stores_later_decline.py` | A batch of over 640 KiB, and a close after a half-close or behind pipelined requests | 3 of 3 | `executeParts` gives its submissions no `ProbeClient`. |
| `http2_reset_behind_unread_output.py` | `RST_STREAM` behind 9,000 unread responses. The release does the same. | 2 of 2 | Only HTTP/1.1 connections are probed. The fix's journal entry says so, but `api.md` promises the cancellation. |

## What held

Each is one run per build.

- Bursts of 2,000 TLS connections to a node, and of 3,000 plain or TLS connections to the proxy: no errors.
- 3,000 silent connections to a node, and a pause of 300 ms under 600 clients without keep-alive: no errors.
- `RLIMIT_NOFILE` of 1,024: both builds serve 482 connections and close the others, and the node keeps running.
- SIGTERM during a storm of handshakes: exit status 0 after 0.5 s.
- Half-closed batches of up to 1,000 declines, of one or many customers, at round trips of up to 150 ms, and of 20 at 300 ms: no 503.
- A close of an HTTP/2 connection with paused reads, and of a small half-closed or pipelined batch, stores no decline.
- A reload finishes 500 long polls.

Three reloads under 300 keep-alive clients failed 20 plain and 148 TLS checkouts with EOF or a broken pipe, and 39 and 232 on the release. The old process probably closes idle connections;
`option idle-close-on-response` was not tried. Declines behind 100 pipelined requests take about twice as long as on the release.

## Changed tests

| Test | Verdict |
|---|---|
| `TestEndOfInputAndShutdownLetTheRequestFinish` | As strict. It still requires an exact count of early bytes, and has one more case. |
| `TestUnavailableGroupOccupiesStreams` | Stricter than the expected failure that it replaces, and it fails with the release's template. But its timeout rose from 2 s to 8 s, so it passes in 5 s without `tune.h2.max-concurrent-streams` (3 of 3): the outage rule frees the streams. |

The commits only add to the other test files.

## Untried

- The storms of N138 to N141 themselves, and N105, N151 and N163 with their own cases.
- The proxy's resets with only distant clients: 48 handshakes per thread are 240 per second at 200 ms.
- Whether a shortened backlog fails the proxy's health checks of a node that also has direct clients.
- `tune.h2.max-concurrent-streams` probably also puts more requests on one connection to a node, which matters with `--single-hop`.
- The outage rule during a healthy group's failover, and with a small `--max-connections`.
- A slow client's probe enters `Checker.roundTrips`, which sets the timeouts of its gateway's other clients.
- Idle connections over their 10 minutes, and a reload in master-worker mode with the four listeners.
