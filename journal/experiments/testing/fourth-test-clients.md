# Fourth test of the clients and connectors

An independent tester, a model, ran the unchanged programs of e50c00ba: ten or twenty `node` processes on four cores of a busy host, HAProxy 2.6.12, 3.0.11 and 3.2.26, and Node.js 20, 22 and 24.
No run lost data. The later HAProxy versions are the unpacked packages of Debian trixie and sid.

The scripts are in `e2e/cases/clients/`, and run as [those of the second test](second-test-clients.md) do: `BASE_PORT=n python3 -B CASE.py BINARY [--control]`.

## Finds

"Runs" counts those that showed the bug, with the trigger and in the control. The last column is one later run, with the first fixes.

| Script | What happens | Cause | Runs | 67b5aa4f | a8472332 |
|---|---|---|---|---|---|
| `haproxy_3_keeps_abandoned_checkouts.py` | Through HAProxy 3.0.11, a cause that arises seconds after the client has left is stored as its decline. | By packet capture, that version sends no `RST_STREAM` when the second of three attempts times out on a reused connection. A file with `retries 1` passed three runs. | 5 of 5; 0 of 3 with 2.6.12, 0 of 2 with 3.2.26 | The same | Not run |
| `capture_counts_unsent_refund.py` | `examples/capture` fails to send a refund of 40, and a restore loses it. The order's refund of 100 then pays 60. | The ledger subtracts reserved refunds. | 2 of 2; 0 of 1 | Not run | Fixed |
| `capture_repartition_forgets_ledger.py` | After a restore and a retry, going from one consumer to two captures an authorization twice. | The ledger belongs to a cursor file. | 2 of 2; 0 of 1 | Not run | Fixed |
| `haproxy_trusts_retired_key_beside_api_certificate.py` | With an `api.pem` that `ca.key` has signed, the proxy sends tokens to a retired key. | The file verifies `ca.pem` and the host, which that key's certificate names too. | 2 of 2; 0 of 2 | The same | Refused, except with `--bundled-authorities` (2 of 2) |
| `haproxy_prefers_former_authority.py` | `api.pem` moves to a system root and `api-ca.pem` stays. The new file answers only 503. | That file is selected whenever it exists. | 2 of 2; 0 of 1 | The same | Fixed |
| `haproxy_from_export_lacks_api_certificates.py` | With one `api.pem` per node, a file written from an export answers only 503. | The export lacks the others' `api.pem`, so `LoadAPITrust` assumes their `node.pem`. | 2 of 2; 0 of 1 | Set-up failed | The same |
| `haproxy_refuses_first_api_certificate.py` | Between the distribution of a first `api.pem` and the proxy's reload, all lists get 503. | The file trusts one authority and one name per node. | 2 of 2; 0 of 1 | The same | Not run |
| `reload_misjudges_api_chain.py` | A reload accepts a chain without its intermediate or the node's host, which clients refuse. It refuses one with an expired cross-signed root, which they accept. | It compares only dates. | 2 of 2 each; 0 of 1 | The same for the first | Fixed |
| `reload_ignores_new_system_root.py` | a8472332 refuses an `api.pem` whose root joined the system's roots after the node's start. | Go loads them once per process. | 2 of 2; 0 of 1, and 0 of 1 with e50c00ba | Not run | New |

By reading, the result type of the TypeScript `getEvents` omits `has_more`, and a8472332 checks no renewal that also replaces the root in `api-ca.pem`.

## What held

One run each, unless stated.

| Script | Result |
|---|---|
| `typescript_bursts_under_faults.py` | Three runs, with Node.js 20, 24 and 22 and HAProxy 2.6, 3.0 and 3.2: bursts of up to 5,000 calls, aborts and large carts during kills, stops, pauses, partitions, dropped packets and reloads. All 292,684 keys agreed with the feed, no call failed without an abort, and each process exited by itself. |
| `go_client_under_faults.py` | With `api.pem` and HAProxy 3.2: 12,746 orders, no violation. The 10 failed calls were patches with the documented unknown outcome. |
| `clients_across_upgrade.py` | Lagging feed consumers through an upgrade and resizes: 3,429 orders, no violation. |
| The tests of `internal/tools/haproxy` | They pass with 3.0.11 and 3.2.26, once the fixture's `nbthread` is in the first `global` section, as 3.0 requires. |
| Without a kept script | Four runs with 320 abandoned checkouts each, through `--certificate` with 2.6 and 3.2, two of them during a reload, stored no decline. Both clients kept committing when a zone failed together with the first name server. The status page was right after a first `api.pem` and with stopped writes. |

## Untried leads

- Of 120 abandoned TypeScript calls through 2.6.12, one got a later decline. It may be the known race with the forwarding.
- Both clients close a stalled connection, and cache no address. A stall during a DNS outage should therefore last as long as that outage.
- `examples/capture` reads the other ledgers only at its start, so a restore while old and new consumers overlap may still capture twice.
- With `api.checkoutdb.invalid`, the proxy no longer tells one node's `api.pem` from another's, or from a retired machine's.
- Not run: HAProxy 2.8 and 3.3 or later, the consumers after `salvage`, `openapi.yaml`, the status page in a browser, and a feed cursor that exceeds HAProxy's buffer.
