# The expiries of all SKUs are reserved in one batch

**Problem.** In [a sale without a zone](../../experiments/performance/sale-in-zone-failure.md), the slowest carts waited for stock that expiries kept returning. Just above the capacity they got no answer at all, and retried until everything collapsed.

**How we knew.** A temporary build logged each decision with its age, retries and stages. At 36,000 carts/s a vote took 31 ms, and a queued cart 140 ms at the median and 500 ms at worst.
At 42,000/s a vote took 110 ms, nearly every queued attempt was aborted after 0.5 to 1 s, and the commits fell from 28,000/s to 10,000/s.

**The limit.** A cart that arrives while a credit is reserved cannot be declined until that credit has committed, and then the cart that took its units: two generations of three quorums each, since holds and expiries need a witness.
The simulator showed up to six. An expiry with two lines left the first SKU's queue when that drained, and passed the second one's at whatever moment that was. So the SKUs kept restarting each other's wait.

## Options

`runSale` in the simulator: 3,000 carts in 6 s for three SKUs, a quarter with two lines, three seeds. Delays are its `LinkDelay`; a decline without a wait takes about 13 of them.

| Option | 5 ms: p99, ms | 20 ms: p99 | 40 ms: carts without an outcome; further attempts | 60 ms: without an outcome; late expiries of about 300 |
|---|---|---|---|---|
| Before | 260 to 336 | 1,129 to 1,160 | 245 to 549; 2,807 to 4,162 | 1,104 to 1,864; 55 to 116 |
| A: one batch, once all queues have drained | 181 to 205 | 613 to 879 | 0; 22 to 98 | 0; 15 to 36 |
| A, and not before half of an expiry's timeout | 179 to 188 | 614 to 708 | 0; 69 to 98 | 0; 15 to 35 |
| The same, and B: overdue debits stay for their No | The same | The same | 0; 0 | 0 to 2; 20 to 91 |
| The same, and a contended SKU is prepared beside the payment | 181 to 190 | 598 to 805 | 0; 0 to 18 | 0; 58 to 67 |
| **A and B, waiting only for queues that have expiries** | 187 to 203 | 613 to 870 | 0; 0 to 10 | 0 to 11; 37 to 69 |

- **Waiting for half the timeout** halved the queued carts on real processes (5.7 against 10.4% at 46,000/s), but not the p99 (141 against 125 ms; one run each, on a shared machine). It would also spend most of the 1 s of a mass expiry, whose windows follow each other.
- **The payment's stage** does not matter: a queued cart is answered when the queue drains, whenever it has entered.
- **Waiting for every queue** would let one SKU that never drains delay all expiries. So a queue that must drain holds back only its own.
- **B's first version hung the simulator.** It cleared the mark on each visit, and a cart with two SKUs moved between their queues forever.
- Expiries with several inventory groups first lost their exemption from `maxDebitDelay`, and nine were late in `TestHoldsOfSeveralSoldOutSKUsExpireOnTime`.

Ending the round at once for a queued attempt's commit, both its log entry and its decision, was switched every second on real processes at 40,000/s. In two runs the mean p99 of 200 ms intervals was 108 and 106 ms with it, and 105 and 102 without. The p50 rose by 4 ms.

Two scans also grew with the backlog: every queue at each step of the participant (5% of the order nodes' samples in a collapse), and the suspended transactions every 10 ms (4%).
A queue now keeps the range of its debits, and the second scan pauses in proportion to its length. Neither is among the 110 largest entries of the profile at 46,000/s.

## One slow coordinator

On [forty machines](../../experiments/performance/sale-on-forty-machines.md), 7 to 20% of the carts still waited for seconds. A generation ends with its slowest coordinator, and after 500 ms its queue counts as stalled and admits every credit.
In the simulator, one coordinator with a tenth of the carts sent its batches later:

| Option | 300 ms later: p99, ms; without an outcome | 450 ms | 700 ms |
|---|---|---|---|
| Before | 2,502 to 4,653; 0 to 152 | 4,518 to 4,903; 5 to 199 | 4,872 to 4,958; 69 to 563 |
| The stall timeout follows the queue's longest generation, not its last (3b07b13a) | 2,448 to 2,858; 0 | 3,397 to 3,499; 0 | 4,872 to 4,959; 69 to 187 |
| No stall for 3 s, as a bound; a failed coordinator would block the SKU that long | 1,619 to 1,993; 0 | 1,975 to 2,896; 0 | 4,062 to 4,232; 10 to 29 |
| **A debit is overdue after 500 ms, whatever the stall timeout** | 2,128 to 2,728; 0 | 3,292 to 4,100; 2 to 8 | |

**The longest generation was the wrong guess, and is reverted.** In the second run on forty machines, a quarter of all carts, the hot SKU's share, then waited for 20 s. By the code, a stall timeout above the coordinators' 1 s
marks no debit as overdue, so the last units pass from one aborted attempt to the next; the old estimate had ended that by falling to 0. It also [made holds expire late](../../bugs/commit/batched-expiries-were-late.md).
Its test required all outcomes at 450 ms, and now does at 300 ms. `TestSlowerCoordinatorLeavesCartsWithoutOutcomeAsExpected` keeps the former load.
The third run on forty machines was as slow without it, so that livelock is not shown to have caused the second.

Queues whose carts also wait at other groups keep the old age. With 500 ms, 4 of 12 seeds left over 5% of the holds without an outcome in `TestHoldsOfSeveralSoldOutSKUsExpireOnTime`.
Such a queue also never holds back an expiry: one was late in 2 of 14 seeds, and exempting only the first batch changed nothing.

Even the bound is five times the delay. The buyers of a sold-out SKU with returning units wait for the slowest order group, whichever is their own.

## Designs that would remove a generation

None was built then, since each breaks a guarantee or is a new protocol. A variant of the last one [was tried later](../commit/read-points.md), and stored false declines.

| Idea | Obstacle |
|---|---|
| Use a decision when it arrives, before it is logged | A deposed leader could decline although its successor has accepted a credit. A Yes could outlive the credit's commit in a change of leader, and store a negative stock. |
| Ignore an expiry until its units are taken | A read of the hold may already have seen it. Reads of due holds would have to wait for inventory, also across failovers, and two lines would become visible at different times. |
| Commit an expiry and its taker in one log entry | Works only at one coordinator and for one line. The remaining credits would still keep the SKU undecided. |
| Never queue credits, and judge each debit at its position in the log | Reads would wait for queued debits, and priorities would conflict with positions. Every debit would wait for two whole generations. |

**Cost.** An expiry can wait for another SKU's queue, up to its timeout. Holds of several SKUs in one group used to pass every queue, and now let one drain, so on slow links they can be late where their buyers used to get 503.
An independent tester (a model) counted 7 to 20 of about 400 at a `LinkDelay` of 40 ms, where none had been late and about 200 holds had got no outcome. On real processes, with 30 ms between zones and customers who send several holds at once, it counted 6, 0 and 1 of about 1,850, against none.

**Tests.** `TestExpiriesOfSeveralSKUsShareGenerations`, `TestSaleWithSlowVotesNeedsFewRetries`, `TestSlowCoordinatorLeavesNoCartWithoutOutcome` and `TestContinuousExpiriesOfBundlesLeaveNoHoldWithoutOutcome`.
`TestExpiriesOfBundlesStarveDeclinesAsExpected` no longer failed reliably at a `LinkDelay` of 60 ms, and shows what remains at 120 ms.
