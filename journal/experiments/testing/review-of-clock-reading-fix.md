# Review of the fix of clock readings without a round trip

An independent tester, a model, ran 8b0aac99, 02bea984 and 0102db1a as separate processes on a busy machine. The parent is 848df337.

## The original bug is fixed

`restarted_leader_declines_open_sale.py` stored a false `not_on_sale` in 4 of 18 runs of the parent (7 of 360 restarts), and in 0 of 18 with the fix. Of each 18, ten had one core, and eight had two with `CPU_PERCENT=30`.

## Finds

**1. Beside a slow clock, a reading without a round trip still lowers the upper bound.** The parent has this too. It breaks the promise that one or two wrong clocks have no effect on sales.

`MajorityClock.update` omits such a reading from `sendTimes`, but still adds its lower bound to `uppers`. A slow member's round trip counts toward the recent majority, so the third highest upper bound is a delayed reading.
A remedy may be to treat that member's upper bound as an unheard one's. The script is [`sale_boundaries_under_clock_faults.py`](../../../e2e/cases/operator/sale_boundaries_under_clock_faults.py).

| Trigger | Fix | Parent | Correct clocks |
|---|---|---|---|
| `SCENARIO=stalled-starts SLOW_CLOCKS="o2 o3"`: two clocks are 60 s behind, and the other three nodes restart while one of them stalls | 2 of 2 runs: 64 false declines, and 73 commits at an ended sale's price | 1 of 1 | 0 of 2 |
| `SCENARIO=one-way`: one clock is behind, two members send with 150 ms delay but receive nothing, and the leader restarts | 2 of 2 runs: about 2,400 misjudged carts each, for as long as the faults last | 1 of 1 | 0 of 1 |

The script sends each cart within 11 ms of its boundary, so it does not measure the error's size.

**2. A node that lacks the root refuses a chain that clients accept.** This is a minor regression of 02bea984. The renewed `api.pem` has an unused intermediate, or its leaf twice.
The reload fails with a clear message, and the former certificate stays. `export-node` copies `api-ca.pem`, so few nodes lack the root.
[`reload_refuses_unused_certificate.py`](../../../e2e/cases/clients/reload_refuses_unused_certificate.py) showed it in 3 of 3 runs, the parent in 0 of 2, 67b5aa4f in 0 of 1, and the control in 0 of 1.

## What held

No cart was misjudged in these scenarios of the first script.

| `SCENARIO` | Restarts | Longest time to a commit |
|---|---|---|
| `restarts` of three to five order nodes | 23 | 1.0 s |
| `stalled-starts` with at most one slow clock | 188 | Not compared |
| `two-down`, with 150 ms delay at a third | 18 | 1.9 s |
| `relayed`, over one-way links, with one member down | 33 | 2.0 s |
| `stepped-clocks`: two clocks, by up to an hour | 30 | 1.4 s |
| `slow-clock`, with 150 ms delay at two others | 28 | 0.7 s |
| `slow-links`: 150 ms at three members | 23 | 1.3 s |
| `slow-links` with `DELAY_MS=600` | 102 | 16.4 s, and 14.9 s with the parent |
| `upgrade` from 67b5aa4f, judged only after `finalize-upgrade` | 22 | 1.2 s; commits paused for at most 0.15 s around that command |

- `reload_accepts_broken_upper_chain.py` now gets its stale intermediate refused at all nodes, and its control reloads.
- `capture_new_cursor_omits_unsent_refund.py` and `capture_pays_refund_of_drill.py` still underpay, as the known issue says, and both print the `review` line. Its amount is what the other ledger has: 100 in the drill, whose shortfall is 10.
- No changed test is weaker than before.

## The second fix, 42d906e2

It followed find 1. `one-way` now passes, in 2 of 2 runs. So do `stalled-starts`, `two-down`, `relayed`, `stepped-clocks`, `slow-clock`, `slow-links` and `upgrade`, in one run each.

**With two slow clocks a remainder is open.** `SLOW_CLOCKS="o2 o3"` failed in 2 of 8 runs, with one false decline and four commits at an ended sale's price.
By reading, the leader and the two slow members form the recent majority. If both other members lack a round trip, `agreed.upper` is itself a delayed reading.

## Not tried

- The restart of a distant zone beside slow clocks, with a leader that stays. Three queries without a round trip displace a member's earlier bounds.
- Holds and their expiries under find 1 or with the second fix, which can refuse them in more cases, and real packet filters in place of `fault partition`.
