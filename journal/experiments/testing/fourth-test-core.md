# Fourth independent test: the core as clients see it

An independent tester, a model, ran the unchanged binary of e50c00ba on four cores of a busy machine, for about 35 minutes. The previous release is 67b5aa4f.
No acknowledged write was lost or applied twice, and no answer was wrong. Seven scripts in [`e2e/cases/core`](../../../e2e/cases/core/README.md) show requests that fail or wait although their groups serve.
Each also shows on the previous release, and each control passed. The causes come from reading, and their paths are relative to `internal/`.

## Finds

| Script | Trigger | Effect | Runs |
|---|---|---|--:|
| `outage_fills_list_slots.py` | One of two order sets is down, and a node gets 300 requests/s for its customers' orders. | 30% of the other set's order lists get 429. | 2 of 2 |
| `outage_batches_delay_lookups.py` | The same outage, and 4,000 batched checkouts/s for that set from clients that keep waiting | 133 of 150 availability lookups wait over 1 s, as do the other set's batches. | 2 of 2 |
| `slow_link_starves_feed_consumers.py` | 30 ms between zones, 1,000 checkouts/s, 128 consumers, and no fault | Over 70% of the pages get 429, and some consumers get none in 20 s. | 2 of 2 |
| `lookups_wait_for_other_rows.py` | One checkout is in doubt at a failed order set. | A lookup of another account gets 503. Beside one repeated lookup of its SKUs, 40% of those of another SKU get 429. | 2 of 2 |
| `account_import_blocks_feed.py` | The payment database is down, and four clients repeat a creation of 10,000 accounts. | Over 70% of the feed's pages and the lists of orders get 429. | 2 of 2 |
| `many_groups_feed_blocked_by_outage.py` | One set is down, and a partition spans over 64 order groups. | The events of the later groups are never returned. | 2 of 2 |
| `cut_off_node_stays_ready.py` | A payment node loses only the links within its set. | `/readyz` stays 200, and a read of a charge gets 503 after 5 s instead of 450 ms. | 2 of 2 |

1. **List slots.** The 1,024 goroutines of an endpoint serve all groups (`api/background.go`), and each list of the failed group keeps one for 5 s. With the Go client of `bench` at 15,000/s and one list per ten checkouts, 2% of the healthy lists got 429.
2. **Waiting batches.** `isFlooded` uses the credit that all groups share (`api/intake.go`). A batch for only the failed group gets neither a short timeout nor a 429. A lookup of availability has a batch's class, so it waits in the same queue.
   It did not show with the Go client at 15,000/s, presumably because its timeouts cancel the pending batches.
3. **The feed.** Each bulk request is followed by a pause that grows with its `limit`, not with its response, and with any latency over 25 ms (`core/admission/queue.go`). The group served about 30 pages/s.
   A third of the pages of 16 consumers with `limit=10000` failed too. The pause is documented, but not that a link alone causes it.
4. **Lookups.** `serveList` waits for all rows even if the request has names (`core/commit/participant/reads.go`). Neither that wait nor `rereadSKUs` suspends its caller, so the reads and their copies fill the bulk lane.
5. **Creations.** `park` keeps the admission while no payment group is reachable, because no other request could finish (`core/commit/coordinator/scheduler/scheduler.go`). The bulk lane's reads could.
6. **Many groups.** The first 64 segments take 5 s, after which a filtered page is full (`api/events.go`). It gets 503, so the cursor never reaches the others.
7. **The cut-off node.** `/readyz` probes only the path of a checkout, and `isUnreachable` needs another pending call (`core/gateway/admission.go`). The table of failures in `failover.md` promises more.

## What held

| Check | Size |
|---|---|
| `historycheck` with every kind of fault in up to three concurrent sequences, resizes, sell-outs, and 8, 9 and 26 order groups | 15 runs, 0.97 million requests and 480 faults |
| `partial_partitions_model_check.py`: up to 12 kinds of request at each node, with 15 to 45% of the links cut | 25 partitions. Only find 7 showed. |
| `bare_quorums_model_check.py`: the same, with two failed members and a slow one in each set | 30 combinations |
| `partial_outage_model_check.py`: 13 kinds of request beside one failed order or payment set | 4 runs, with up to 600 requests/s for the failed set |
| Extreme times, quantities and identifiers, in a script that was not kept | About 100 requests |

Two further runs of `historycheck` failed as documented. In one, two timestamps lagged by 1 ms behind slow links. The other ran on the previous release, whose sales are misjudged, and had no violation after `finalize-upgrade`.

## Untried leads

- `awaitLayout` sleeps for up to 800 ms with a CPU slot, of which a node with under eight cores has one. A feed cursor that is ahead of the node's topology should then delay all customers' lists there.
- While an order group is down, each page of the feed keeps 1 KiB per `limit` for 5 s. About 128 consumers with `limit=1000` should exhaust a node's memory for lists.
- Find 1 with the lists of charges while a payment set is down, and find 2 through HAProxy.
- After a takeover, a refused prepare of an absent SKU is not capped, so it may withhold the stock of a later creation.
- Wrong clocks, TLS, and the loss of unsynced writes outside the log.
