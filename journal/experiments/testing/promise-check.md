# The promises, checked on a record of faults, resizes and upgrades

**Problem.** [The previous check](independent-check.md) preceded holds, timed sales, partial refunds, spares, resize and rolling upgrades. A model that wrote none of the product listed what the
documents promise, recorded clients' requests, and checked the record offline. Its recorder and checker are not in the repository.

**Result on 9dd9ecb9, after the last fix: no violation in 1,216,528 requests.** The runs took 12.5 minutes, on a busy 32-core machine, with unchanged binaries and one process per node.

## The record

Requests went to random nodes, over HTTP/2 (711,828), HTTP/1.1 (356,932), in batches (128,721 items), and through the Go client in four configurations (19,047).
They included concurrent duplicates, racing cancellations, different requests under one key, and abandoned attempts. 330,755 got no response, because of a fault or a deliberately short timeout.

| Run | Events | Requests | Orders |
|---|---|--:|--:|
| Short, for the corruptions below | 3 faults | 52,678 | 3,750 |
| Faults | 40: kills, stops, pauses, cuts, failed links, a split between prepare and decision, reboots, and empty, old, corrupt, stalled or full disks; of leaders, zones or all nodes; backups and stopped writes | 288,882 | 14,227 |
| Lost majority | 4 starts of three to five members on old or empty disks. In 3 the cluster refused until the latest disks returned. | 98,525 | 4,337 |
| Replacement | By `replace-node` and by a spare, each with the old machine's return; 8 faults | 183,343 | 10,294 |
| Resize | From 10 to 20 nodes and back; 31 faults | 200,848 | 12,675 |
| Roll | From 7cddca29 (`upgrade-base`), back, forward again, and `finalize-upgrade`; 33 restarts and 26 faults | 205,659 | 13,637 |
| Mixed versions | 25 faults, mostly kills around elections. Each restart takes either binary. | 120,082 | 4,879 |
| Overload | 10 faults, beside a `bench` of 60,000/s with all nodes on three cores. It committed 38,297/s, with no wrong answer. | 66,511 | 4,205 |

## The checks

Each write takes effect at one instant between its first attempt and the first response that shows it. A read that lacks it moves that interval's start, and a read that has it moves its end.
A stock, balance or refunded amount must equal the sum of the earlier writes and a subset of the concurrent ones. With more than ten concurrent writes, and for availability, only the bounds are checked: 43,234 of 395,311 readings.

| Promise | What the record must show | Cases |
|---|---|--:|
| Durability; both or neither | Each acknowledged checkout has its order and an equal charge at the end. No list or event has a row that no request explains. | 68,004 orders |
| At most once | All answers for a key have the same status and body, later ones with `Idempotent-Replayed`. Keys are replayed again at the end. | 224,942 keys; 289,656 repeats |
| Reused keys, lookups, cancellation | 422 only against another request's outcome. Lookups and cancellations agree with the outcome. | 4,670; 6,079; 12,480 |
| Atomicity | No read lacks a write of which an earlier read, in either database or the feed, had an effect. | 232,788 intervals |
| Linearizable reads, also at paused and cut-off nodes | The sums above, and no read of a monotonic quantity goes back. | 126,310 of stock; 46,354 of balances |
| No negative stock or balance | After each debit | 112,456; 34,867 |
| No false decline | Its cause can have held during the key's attempts. All 14 codes occurred. | 99,816 |
| Conservation of stock | Supply and restocks equal the final stock, orders and active holds. | 4,120 SKUs |
| Conservation of money | Initial balances and deposits, less withdrawals, equal the final balances and the unrefunded charges that no card paid. | 3,185 accounts |
| Card authorizations | One order each, and no change of a balance | 36,745 |
| Purchase limits; those of sales; 100 holds | Never exceeded, counting holds and refunds | 22,463; 4,809; 9,425 |
| Holds | One end each, after which reads have the units. A checkout has the hold's lines and precedes `expires_at`. No expiry is early. | 5,472 expired; 903 released; 1,176 used |
| Expiry within 1 s | Only without `bench`, 10 s after any fault, and outside the pauses that nodes logged | 99 reads |
| Prices and timed sales | Each line has the price and sale state of a current version at its `created_at`. | 102,349 lines; 7,216 of timed SKUs |
| Refunds | They stay within the order's money and units, a closing one returns the rest, and the status follows. | 14,027 |
| `PATCH` | A version has one `ETag` and one successor, and each 412 has that successor. | 1,049 applied; 707 refused |
| Bulk creation | It changes no existing row. | 4,336 |
| Timestamps and IDs | A customer's `created_at` never decreases, and no ID repeats. | 125,126 commits |
| Lists | Each earlier row once, a customer's oldest first, and within the time filter | 42,528 of customers; 82 whole |
| Event feed | Each event once, in its partition and its customer's order, with a stable ID. An empty page means caught up. Cursors survive resizes and rolls. | 53 consumers; 254,664 events |
| Errors | The format and `Retry-After`; no 500. A 400 or 401 stores nothing. | 264,587 |
| Recovery | No node exits but a replaced one, every key gets an outcome, nothing stays in doubt, and `audit` is clean. | 8 runs |

**Each check can fail.** 72 corruptions of the short record, each of one response or one key, cover all 65 checks, and each was detected by the check that it aimed at.
Four needed two to six random targets, since concurrent writes can make a corrupted response possible.

**Not checked here:**

- Loss of unsynced writes. A reboot only clears the run directory.
- Wrong clocks, duplicated or reordered peer messages, TLS for clients, roles and tokens, HAProxy and the TypeScript client
- Latency, throughput and memory; the wake-up of long polls; limits of size; amounts near 2^53-1
- `salvage`, `recover-quorum`, `import`, upgrades from the first three releases, the status page and alerts
- The contents of backups, and `restore`. An earlier tester's harness passed backups during a resize and a move on the same commit, but was not tried on a corrupted record.

## What it found

| Run | Finding |
|---|---|
| A resize on 7cddca29 | Retired groups kept reporting transactions in doubt, which meets the condition of a critical alert. Batches that follow the retirement in the log add prepares that get no decision. No row was wrong. Fixed by 8274011f. |
| The whole check on 7bdcd73c | 84 reads showed expiries up to 4.9 s late, while other programs starved the nodes. The checker then had no record of such pauses. It now reads them from the nodes' logs, for this check only. |
| The whole check on ae48230c, 56716d0e and 52c1e152 | No violation. So these faults do not reach [the repeated term](../../bugs/recovery/repeated-term-before-its-id.md), which the simulator found meanwhile. |
| 22 further runs on builds in between, with 3.5 million requests and 731 faults | No violation. They had overlapping faults, 14 gateways, 25 order groups, 4 million accounts, an offered 130,000 checkouts/s, or the race detector. |

**Unexplained.** On starved nodes, `created_at` preceded the key's first attempt by up to 616 ms, probably because clock readings were delayed. That could decline a cart just after a sale opens.
The check of declines allows 250 ms and saw none, and 16 pauses of an idle leader across an opening showed no lag. One run with the race detector reported `recovery_stalled` while it waited for a log entry, as did three with corrupt disks after a broken snapshot stream. All recovered by themselves.
