# Third test of the clients and connectors

An independent tester, a model, ran the unchanged programs of 0fcbc3bd and 67b5aa4f: ten or twenty `node` processes on four cores of a busy host, HAProxy 2.6.12, Node.js 20.20 and 24.16, and Chromium.
No run lost data, and no node gave a wrong answer.

The scripts are in `e2e/cases/clients/`, and run as [those of the second test](second-test-clients.md) do: `BASE_PORT=n python3 -B CASE.py BINARY [--control]`.

## Finds

"Runs" counts those that showed the bug, with the trigger and in the control.

| Script | What happens | Cause | Runs | 67b5aa4f |
|---|---|---|---|---|
| `typescript_drops_body_over_tls.py` | With TLS, concurrent calls and no fault, the TypeScript client drops 7 to 38% of the response bodies. Errors get the code `invalid_response`, also in place of `idempotency_key_reused`. New checkouts are sent again, and return `isReplayed`. A 410 of the feed lost its code once, in a move. | `exchange` in `endpoint.ts` discards `data` that precedes `response`. Over TLS, Node.js emitted them in that order in 402 of 1,614 streams. A copy that keeps such data passed. | 3 of 3; 0 of 2 | The same |
| `local_answers_keep_cut_off_connection.py` | Behind a TCP load balancer, both clients stay at a cut-off node if they also read one mistyped order ID per second. No checkout commits in 30 s. | By reading, any status below 500 resets the schedule of reconnections, although such a 404 needs no quorum. Replays and 1,500 checkouts/s did not trigger it. | 3 of 3; 0 of 1 | Stays without the trigger, by the second test |
| `import_scans_every_cell_for_dates.py` | The dry run of a WooCommerce export with 120,000 SKUs takes 33 s of CPU time. | By reading, `recordUndiscountedDates` matches `datePattern` against every short ignored cell with a digit. | 2 of 2; 0 of 1 | 0.8 s |
| `import_accepts_named_currencies.py` | 5000 JPY beside 25.00 EUR becomes a balance of 500000 under the heading `Currency ID`, or with currencies as names or ISO numbers. | `otherQuantityWords` has `id`, and `checkCurrencyCells` skips unknown cells. | 2 of 2; 0 of 1 | The same |
| `capture_syncs_every_order.py` | `examples/capture` settles 270 card orders per second on the host's busy disk, and leaves a file for each. | `reserveCapture` replaces and syncs one file per order. | 2 of 2; 0 of 1 | 22,000/s |

**Not run: HAProxy 3.3 and later should refuse the generated file.** It has both `defaults checkoutdb` and `frontend checkoutdb`. HAProxy's parser of sections aborts on that with "no longer supported as of 3.3". Only 2.6 was at hand.

## What held

One run each, unless stated.

| Script | Result |
|---|---|
| `clients_across_upgrade.py` | Four runs with TLS, host names, faults, proxy reloads, a rolling upgrade and two or three resizes: the Go and TypeScript clients of both releases, and lagging feed consumers at random nodes. Two used `api.pem`, also at the proxy. 19,359 orders had no violation. The 48 failed calls were all patches with the documented unknown outcome after a 412. |
| `go_client_bursts_under_faults.py` | Ten configurations with the race detector, under kills, pauses, partitions, dropped packets and 15% loss: 149,191 keys, no violation and no race. |
| `clients_across_move.py` | 24,039 keys of the Go client and 253 orders of the TypeScript client, behind a name, HAProxy and a TCP load balancer. The only violation was the first find. |
| `import_under_faults.py` | 180,000 creations and 18,000 updates of sales, with no wrong row and no failed run. |
| `openapi_in_cluster_states.py` | 1,404 GET requests during resizes, a partition, stopped writes and an outage. Every response matched its schema. |
| `status_page_over_tls.py` | Two runs without a script error. Verdicts and rates were as documented at the end of each step, at a node and through HAProxy. |
| Without a kept script | A wildcard ECDSA `api.pem` with an intermediate and a system root. Per-node `api.pem`, and a new HAProxy file after an automatic replacement. The TypeScript client with five addresses through black holes and a lost name. SIGINT during `import`. |

## Untried leads

- `import` dropped a dated sale with exit status 0, once each: under the heading `Variant Sale Price`, and with `--column price=price` where that column has the running sale's price.
- In one upgrade run, calls waited 4 to 6 s around a pause of two nodes, soon after the deletion of retired groups. The host's load was 138, and the first wait began before the pause.
- A 401 or 429 of a cut-off node should keep its connections as the 404 does.
- Between the distribution of a first `api.pem` and the proxy's reload, its new connections should fail. The guide gives no order that avoids it.
- A Go client that is frozen during a call may stay at a former cluster (`isInUse`). `Connect` needs more than `events.token`.
- Not run: the consumers after `salvage`, `--single-hop`, and Node.js 22.
