# Release check: clients' histories under faults, a resize and an upgrade

An independent tester, a model, tested **42d906e2**, and before it e59a18d5 and 2a1c2e91, on real processes. It extended [`historycheck`](../../../e2e/cases/core/historycheck/README.md) by
HAProxy, power losses that discard unsynced writes, dropped API packets, and a fixed sequence of operator steps.

**Result.** 21 runs with 1.2 million requests lost no confirmed write, applied no key twice, and showed no order without its charge. They found one wrong answer, which has since got a fix.

## The find: a false `not_on_sale` after an order leader's start (P6, P41)

For up to 1 s after the leader's process had started, carts that were sent during a sale got a stored decline. The process's first clock readings have no round trip, and
`getUpperEstimate` presumed that they took no time, so the upper bound of the group's time was too low. [The bug's entry](../../bugs/commit/first-readings-lowered-upper-bound.md) has the fix.

| [`restarted_leader_declines_open_sale.py`](../../../e2e/cases/core/restarted_leader_declines_open_sale.py) | Result |
|---|---|
| e59a18d5, 400 restarts in 22 runs | 88, 197 and 86 false declines in three runs, after four restarts, all on one or two cores |
| e59a18d5, `--control` | None in 9,408 carts |
| 2a1c2e91, 180 restarts; 42d906e2, 80 restarts | None |

Two histories showed it too: one with two declines, and one with a timestamp that lagged 114 ms after the restart of a single node.
The race shows in about 1% of the restarts, so the clean runs are only weak evidence for the fix. A one-way partition and a pause at the start did not provoke it (40 restarts each of e59a18d5 and 2a1c2e91).

## Runs

The workload has checkouts by balance, card and hold, batches, duplicates, conflicts, retries, cancellations, holds, releases, refunds, deposits, withdrawals, adjustments, patches, sales, reads, lookups, lists and the feed.
Most runs had kills, pauses, partitions, one-way partitions, dropped API packets, held decisions and power losses. The upgrade rolls from 67b5aa4f by zones, back, and forward again, and is then finalized, all beside those faults.
The 164 power losses hit a leader, one or two zones, a database or all nodes, and discarded 1422 of 1422 unsynced marker files.

| Commit | Run | Through HAProxy | Requests | Faults and steps | Result |
|---|---|--:|--:|--:|---|
| 42d906e2 | Upgrade and growth, without sales | half | 33,072 | 38 | Passed |
| 42d906e2 | Two concurrent sequences of faults | all | 28,540 | 47 | Passed |
| 42d906e2 | Growth and shrinking | none | 25,833 | 20 | Passed |
| 2a1c2e91 | The same three | as above | 152,180 | 121 | Two passed; one hidden disconnect |
| 2a1c2e91 | `--single-hop`; no faults, with the checks of delays | all; half | 41,595 | 15 | Passed |
| e59a18d5 | Six without an upgrade, with sell-outs, resizes and damaged disks | none to all | 353,136 | 208 | Five passed; one had the find and a hidden disconnect |
| e59a18d5 | Three upgrades without sales, one with a return after a resize | none to all | 233,485 | 205 | One passed; three timestamps lagged 114 to 132 ms |
| e59a18d5 | Four upgrades with sales | none to all | 340,822 | 149 | Failed on sales and timestamps of cluster version 1 |

Besides the find, the failures are documented behavior:

- **Hidden disconnects.** Two declines had a cause that arose after the client had left, while a cut dropped its close. The [fault model](../../../docs/concepts/fault-model.md#a-decline-after-a-hidden-disconnect) has this case.
- **Cluster version 1** misjudges replaced sales, and its time lags. The violations that were read are of those kinds, and the five upgrades without sales, which tolerated 100 ms of lag, had none but the three timestamps.
  Three of the four runs with sales can be split by step. After `finalize-upgrade` they had only four timestamps that lagged 1 ms, within 0.3 s.

**The checker can fail.** `--plant` corrupted two passing records, one with power losses and HAProxy, in 25 ways each. All 50 were reported, among them a lost key, an order without a charge and stale reads.

## Promises

The numbers are those of the list of promises at 67b5aa4f.

| Checked | Promises |
|---|---|
| Durability, keys, atomicity, linearizability, bounds and declines | P1 (its survival), P2 to P7, P18 to P23, P71, P96, P97 (not their speed) |
| Cards, limits, holds, sales and refunds | P25 to P32, P34 to P37, P40 to P48; P33 "not before" in all runs, and "within 1 s" in one |
| Patches, batches, transfers, lookups, lists and the feed | P50, P51, P53, P54, P56 to P60, P62 to P64, P66; P67 in one run |
| Restarts, power losses, resizes and upgrades | P102, P163, P164, P183 (the return, not the absence of an outage), P228 |
| In part | P10 (the bounds), P11 (per customer), P17 and P24 (valid input), P52 (412), P72 (422), P128 to P131 (right answers, not routes), P158 and P184 (the commands succeed) |

| Not checked | Why |
|---|---|
| P8, P9, P75, P84 to P95, P98, P99, P259 to P268 | They concern rates and latency, and the machine's load average was 50 to 200. |
| P12 to P16, P38, P39, P49, P55, P61, P65, P68 to P70, P73, P74, P76 to P83, P100, P101, P103 to P107, P132, P133 | No run had wrong clocks, invalid input, limits, TLS, stopped writes, a restore or a damaged majority, or the checker does not judge them. |
| P108 to P127, P134, P135, and the other operator promises | The client libraries and those commands were not used. |

## Leads not tried

- `checkPeriod` uses the upper bound without `IsRecent`, so a vote in flight while peers restart may still meet a low bound.
- Power losses with torn or reordered writes, and with stores large enough for long merges.
- Real link delays during the peers' handshakes, which might make the find's race common. The kernel had no `netem`.
