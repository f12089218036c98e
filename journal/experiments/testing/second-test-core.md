# Second independent test: the core as clients see it

The tester was a model that had not written the code. It ran the unchanged binary of 67b5aa4f on three cores of a busy machine.
No acknowledged write was lost or applied twice. The [scripts](../../../e2e/cases/core/README.md) show seven smaller defects.
Counts are runs that showed the defect. Causes come from reading, and their paths are relative to `internal/`.

## Finds

| Script | Effect | Trigger | Control |
|---|---|--:|--:|
| `waiting_carts_delay_holds.py` | A hold's checkout that is sent 0.5 s before `expires_at` gets the stored `hold_not_active` (6 or 7 of 12), and expiries are over 1 s late. | 4 of 4 | 0 of 3 |
| `contended_holds_expire_late.py` | Without a fault, 5 to 9% of the holds expire late, by up to 4.5 s. | 3 of 3 | 0 of 3 |
| `pipelined_close_does_not_cancel.py` | A decline is stored for a cause that arose 0.5 s after the client's close. | 3 of 3 | 0 of 2 |
| The same with `--half-close` | The same, for a client that half-closes and later times out. | 2 of 2 | 0 of 2 |
| `adjustment_key_read_is_stale.py` | An adjustment's key, its SKU and a `PATCH` have no linearization. | 4 of 4 | 0 of 3 |
| `cancellations_block_other_reads.py` | In an outage of the payment database, unrelated reads get 503. | 3 of 3 | 0 of 2 |
| `waiting_item_fails_large_batch.py` | One waiting item gives 701 unrelated items 503. | 3 of 3 | 0 of 2 |
| `release_ignores_body.py` | A release or a cancellation with unknown fields takes effect. | 2 of 2 | 0 of 2 |

1. **Waiting carts.** Two carts of one customer wait for a unit that a paused order set has reserved. They yield to each other until they get
   exclusive attempts, each of which blocks the customer's other writes for 1 s (`core/commit/coordinator/scheduler/queueing.go:98`). A hold's
   checkout is judged by its attempt's time and not by its arrival (`core/commit/coordinator/expiry.go:341`). All groups of the holds serve.
2. **Contended expiries.** The holds have up to three sold-out SKUs in different inventory groups, with 30 ms between zones. An expiry queues behind
   buyers like any credit (`core/commit/participant/queue.go:176`), aborts if it holds a later group (`core/commit/coordinator/scheduler/queueing.go:25`),
   and then waits in each queue in turn. By the metric, in one run each, 12 of 1,781 were late at 10 ms and none of 2,289 at 2 ms.
3. **Closes.** Behind over 16 KiB of pipelined requests the node stops reading (`api/connection.go:210`), and only notes the peer's close
   (`network/eventloop/conn.go:145`). A half-closed client has already read the early start of the response (`api/http1/session.go:238`), so its close
   sends no packet, and the node sends no further probe. That variant is the fault model's hidden disconnect, but needs no proxy or network fault.
4. **The adjustment's key.** Its read is not deferred for a commit that is concluded but not applied (`core/commit/coordinator/keyreads.go:44`).
   This was shown only with the fault `hold_decisions`. The guarantees do not say that the key is part of the SKU's object, although that file assumes so.
5. **Cancellations.** They are logged while no witness is reachable. One blocks the list of holds (`core/commit/coordinator/lookup.go:69`). Over 65,536
   in one group block the reads of all its earlier holds, declines and adjustments (`core/commit/reconcile/gate.go:71`).
6. **Large batches.** Parts of 320 KiB are submitted one after the other under one timeout (`api/background.go:92`), so the later ones are never sent.
   The first retry fails alike. A second one passed, in the one run that had it.
7. **Ignored bodies.** `startRelease` (`api/holds.go`) and `newOutcomeHandler` (`api/writes.go`) do not look at the content.

## What held

| Check | Size |
|---|---|
| `pipelined_model_check.py`: every keyed write but cancellations, with releases, replays, amounts up to 2^53-1, escaped names, chunks, `Expect` and arbitrary segments | 35,276 requests in 231 histories, 1,121 of them half-closed; 20 pauses and cuts |
| The previous tester's history checker, with adjustments' keys as part of their SKUs, and kills, pauses, partitions and disk faults | 153,212 requests and 64 faults in 3 runs |
| The same with `GOMEMLIMIT=40MiB` | 23,666 requests and 10 faults |
| Up to 480,000 HTTP/2 reads of a 15 KB order at once, and 2,000 lists of such orders | At most 1,374 MiB per node, and every concurrent checkout committed. One of 5 runs had an election. |
| Uploads and pages that were truncated, reset or half-closed, during pauses | After 5,066 connections, the budget for large bodies was unchanged to the byte |

The last two used scripts that were not kept.

## Untried leads

- A cgroup's memory limit, which this test did not set up.
- The stale read of an adjustment's key without `hold_decisions`: a vote must arrive while the read awaits its confirmation, on a slow link between two order sets.
- Any delay before an attempt, such as a payment group's failover, should decline a timely checkout of a hold as in find 1.
- A client's release of a contended hold should be as slow as its expiry in find 2.
- After a long stall a SKU's queue has a `drainTime` of up to 10 s, which can delay credits, and so expiries, for that long.
- Over 65,536 SKU creations in one inventory group during a payment outage should make all its SKUs unreadable, as in find 5.
- Refunds and releases do not count toward the limit of 2,000 unanswered writes per customer (`core/admission/owners.go`).
- Pipelining with TLS, and during a node's graceful stop.
