# Review of the fix of the upper bound

An independent tester, a model, ran **f14547b7** as separate processes on a busy machine. The parent is that build with `majority.go` of 42d906e2.
The script is [`holds_and_sales_under_clock_faults.py`](../../../e2e/cases/operator/holds_and_sales_under_clock_faults.py), with `SCENARIO=one-way-members` unless another is named.

**Result.** The three client histories passed. Two slow clocks can still misjudge sales, and one fast clock can now stop sale carts. The causes below come from reading the code.

## Finds

All three break the promise that one or two wrong clocks have no effect on sales. Slow is `CLOCKS="o2=-60 o3=-60"`, and the leader restarts in each run.

| Find | Trigger | f14547b7 | Parent | Correct clocks |
|---|---|---|---|---|
| 1 | Slow, `DOWN=o5 ONE_WAY=o4 DELAY_MS=40` | 2 of 2 runs: 351 and 1,226 misjudged carts | 1 of 1 | 0 of 1 |
| 1 | The same with 150 ms | 2 of 2: 902 and 683 carts | Not run | 0 of 1 |
| 2 | Slow, `DELAYED="o4 o5" DELAY_MS=400 RESTART_COUNT=4` | 2 of 2: 52 and 85 carts | 1 of 1 | 0 of 1 |
| 2 | Slow, `ONE_WAY="o4 o5"` | 2 of 2: 42 and 48 carts | Not run | Not run |
| 2 | `SCENARIO=stalled-starts SLOW_CLOCKS="o2 o3"`, six runs of them without holds | 1 of 9: 5 carts | 2 of 8 in the [earlier review](review-of-clock-reading-fix.md) | Not run |
| 3 | `CLOCKS=o3=20000 ONE_WAY="o4 o5" RESTART="o1 o2"` | 2 of 2: no sale cart committed for 34 and 54 s | 0 of 1 | 0 of 1 |

**1. Two slow clocks, one member down and one that can only send misjudge sales while those faults last.** Carts get a false `not_on_sale` or an ended sale's price, and new holds an `expires_at` up to 7.3 s early.
`update` counts the send-only member as possibly the highest, but not the unheard one, so the second highest bounded clock is a slow one. With 40 ms, `status` reports `clocks_disagree`, yet carts do not wait. With 150 ms it does not report it.
The known issue `two-clocks-of-three` needs two members down. Without `ONE_WAY`, or with only one slow clock, nothing was misjudged.

**2. Two slow clocks misjudge sales for a moment after a leader's start, with no other member down.** Holds then got an `expires_at` up to 1 s early. Probably the slow members answer first, and the others are still unheard.
That is the mechanism of the known issue, whose trigger is therefore too narrow. With 150 ms of delay and no partition, five restarts were clean. The one failure of `stalled-starts` did not repeat.

**3. One fast clock and two send-only members stop the carts whose sale ends within that clock's lead.** This is new in f14547b7, and its journal entry lists the cost. The guarantees do not, and `status` does not report `clocks_disagree`.
No answer was wrong, and holds and carts without a sale went on.

## What held

- **No panic is possible in the new rank,** by reading: it exceeds `boundedUppers.count` only with fewer than three readings, and `update` has returned by then. Before version 2 every member counts as bounded, so the bound is unchanged.
- **No hold was read as expired before its `expires_at`** in any run.
- **Holds waited** while a member lacked a round trip and two equally wrong clocks made `status` report `clocks_disagree`, as documented. Carts without a sale went on.
- The two commits weaken no test.

| Clean scenario, one run each | Longest gap between holds or carts |
|---|--:|
| `stepped-clocks`, 36 restarts | 0.4 s |
| `upgrade` from 67b5aa4f, with sales judged after `finalize-upgrade` | 0.7 s |
| One slow clock, beside two send-only members, or one and a member that is down | 0.9 s |
| One fast or two slow clocks, while o4 and o5 restart and o1 has 150 ms of delay | 1.0 s |

## Client histories

These repeat the [release check](release-check-histories.md) with its options, among them `--delays=false`. Each drew from kills, pauses, partitions, one-way partitions, cuts, power losses, and held decisions and deliveries.

| Run | Seed | Through HAProxy | Requests | Faults | Result |
|---|--:|--:|--:|--:|---|
| Upgrade from 67b5aa4f, back, forward, finalization and growth; no sales, 100 ms of lag tolerated | 31 | half | 34,218 | 41 | Passed. The largest lag was 26 ms. A command of one of the five cuts failed. |
| Two concurrent sequences of faults | 32 | all | 18,640 | 40 | Passed |
| Growth and shrinking | 33 | none | 26,824 | 17 | Passed |

## Not tried

- Wrong clocks beside nodes of 67b5aa4f, and jumps of monotonic clocks.
- Members that die after sending only readings without a round trip. By reading, they cause finds 1 and 3 as send-only members do.
- A vote in flight while three members lack a round trip: the new rank is then skipped, and `checkPeriod` does not ask `IsRecent`.
