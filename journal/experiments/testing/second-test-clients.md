# Second test of the clients and connectors

An independent tester, which is a model, ran the unchanged programs of 67b5aa4f: ten to thirty `node` processes on three cores of a busy host, HAProxy 2.6.12 and Node.js 20.20.
No run lost data, and no node gave a wrong answer. Causes come from reading.

The scripts are in `e2e/cases/clients/`. Run one as `BASE_PORT=n python3 -B CASE.py BINARY [--control]`. It exits with 1 if the bug shows, 0 if not, and 3 if its set-up fails.
Each creates network and mount namespaces, and needs `ip`, and some need `openssl`, `haproxy`, `go`, `npm` or `/dev/net/tun`.

## Finds

The table describes 67b5aa4f. Each find has its fix in `journal/bugs/`. That of the key rotation corrects the procedure, so its script, which follows the former one, still exits with 1.

"Runs" counts those that showed the bug, with the trigger and in the control.

| Script | What happens | Cause | Runs |
|---|---|---|---|
| `failover_after_resumed_zone.py` | One zone resumes from a pause, `status --wait` passes, and the leaders' zone is paused. All checkouts wait 2.8 to 5.3 s; with 15 s between the pauses, at most 0.5 s. Without background load it showed in 0 of 2 runs. | Not confirmed. `updateLoadAllowance` in `liveness/detector.go` can add seconds of a member's latency to its allowance, which decays at half of real time. A resumed node's backlog and late probes may pass for saturation. | 5 of 5; 0 of 2 |
| `typescript_stays_at_cut_off_node.py` | Behind a TCP load balancer that checks `/readyz`, one cut-off follower fails every checkout. A new connection gets 201. | `endpoint.ts` keeps a session that answers `PING`. A node ends connections for `cluster_retired`, but not when it is cut off. | 3 of 3; 0 of 2 |
| `go_client_stays_at_cut_off_address.py` | The endpoint is one name with five addresses. One cut-off follower fails every availability lookup, while checkouts commit. | Calls without a group go only to endpoints (`selectTarget`), and only a failed dial changes the address (`recordDial`). | 3 of 3; 0 of 2 |
| `import_guesses_name_column.py` | With `Customer` beside `Customer ID (shop)`, balances are stored under display names. `Customer number` and `SKU (new)` were ignored too, in one run each. | `listColumns` has no keyword for `customer_id`, and only `variantsku` for `sku`. `otherQuantityWords` has `id`. | 2 of 2; 0 of 2 |
| `import_ignores_currency_column.py` | With a `Currency` column, 5000 JPY beside 25.00 EUR becomes a balance of 500000. | `parseMoney` compares only the symbols within cells. | 2 of 2; 0 of 2 |
| `go_client_distant_tls.py` | With TLS and a round trip of 350 ms, the Go client never connects, so `import` fails. | TCP, TLS and the HTTP/2 preface share a `DialTimeout` of 1 s, which never grows. | 4 of 4; 0 of 3 |
| `key_rotation_stops_storefronts.py` | The documented key rotation stops running Go and TypeScript storefronts. | Both take `api-bundle.pem` once. The guide says only to copy it, and names no restart. | 3 of 3; 0 of 2 |
| `haproxy_absolute_host_name.py` | With `api.pem` and hosts that end with a dot, the proxy answers only 503. | `selectAPICertificateName` keeps the dot for `verifyhost`. | 3 of 3; 0 of 2 |
| `typescript_absolute_host_name.py` | The TypeScript client completes no TLS handshake with such a host. | It sets no `servername`, so SNI has the dot, which `crypto/tls` refuses. | 3 of 3; 0 of 2 |
| `haproxy_ignores_cluster_authority.py` | With an `api.pem` that `ca.key` has signed and no `api-ca.pem`, commands work and the proxy answers only 503. | `LoadAPITrust` selects the system's roots without verifying the chain. The reference does ask for `api-ca.pem`. | 3 of 3; 0 of 2 |
| `import_over_slow_uplink.py` | At 2 Mbit/s, an import of 120,000 SKUs fails, and so does its rerun. Each stored 0 to 20,000 rows by its own count. | Eight bodies of 10,000 rows share the link, and reach `RetryTimeout` together. | 2 of 2; 0 of 2 |
| `import_fails_at_cutover.py` | `import` exits with 1 and a 410 at a resize's cutovers. It has written nothing then. | `scanRows` does not start again, unlike `backup` and `audit`. | 2 of 2; 0 of 2 |

## What held

- **`go_client_under_faults.py`** runs `clientcheck` in seven configurations: default, mostly idle, batches, HTTP/1.1, no routing, and HAProxy with and without routing. Three runs with TLS and host names had
  48 kills, stops, pauses and partitions, six resizes and three removals of freed nodes. Two used an `api.pem` of 1,020 names and renewed it.
  All 33,719 orders, with their holds, refunds, replays, lists and stock, were right, seven consumers got each event once, and the audits were clean.
  The 61 failed calls were all patches with the documented unknown outcome after a 412.
- **A stale bundle and HAProxy file** through a growth and an automatic replacement: 5,683 orders, no violation.
- **HAProxy** through five key rotations with its first file: no failure in five runs, two of them controls. It also worked with IPv6 addresses, with names that have both address families,
  and 80 ms from the nodes. At 120 and 170 ms, `--single-hop` failed the first three checkouts, and at 300 ms all of them, as its timeouts imply.
- **The TypeScript client** with TLS, by host name and by IPv6 address.
- **`import`** agreed with the nodes on 28 files with extreme values and unusual names: its dry run, run and rerun had the same exit status. No row was lost during four resizes.

## Untried leads

- The slow failover: a single paused node, a partition or a kill as either fault, dedicated cores, and the shortest first pause.
- The TypeScript client dials a name's first address again even if that node is paused. Through HAProxy it has only 100 streams, so `proxy-exhaustion` should need few checkouts.
- A Go client with `DisableRouting` behind one name or a TCP load balancer should fail all checkouts at a cut-off node.
- A reload accepts an `api.pem` that does not name the node's host, and `add-nodes` does not check it. A chain with an expired cross-signed certificate should be refused although clients accept it.
- The example programs have no option for `api-bundle.pem`. `Connect` fails with `events.token`.
- `import` accepts `Total (2 customers)` as an account, and ignores `sale_limit` (seen once each). It also ignores a shop's draft status.
- Not run: a move with the clients under load, packet loss, and `--certificate` with reloads.
