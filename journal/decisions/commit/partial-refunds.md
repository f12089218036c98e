# Partial refunds

## Problem

A refund covered a whole order. A retailer's workaround for returning one line (refund, then a new checkout) paid back 4,000 on an order of 3,000.
An order now has any number of refunds, whose sums must never exceed it, in both databases, after a restore and after a salvage.

## Where the sums live

| Option | Cost of refund number n | Why not |
|---|---|---|
| One row with the list of refunds | O(n) to rewrite, so quadratic in all | |
| A row per refund, summed on each read | O(n) per refund and per read of the order | Also quadratic |
| One overwritten row of sums, computed in `Apply` | O(1) | `Apply` would read the disk on every replica. A backup selects refunds by attempt, and an overwritten row has lost its value as of the barrier. Imports would depend on their order. |
| **Each refund's record carries the sums that it leaves** (`schema.RefundProgress`), in a row that is written once | O(lines of the order) to write, 2 log2(n) point reads to find the latest | Chosen |

The first refund keeps the old key, and an all-zero progress is omitted. So an earlier release's refund is byte for byte a whole refund, and an order without refunds still costs one filtered miss.
Later rows add their index to the key. The latest is found by doubling and bisection. A descending key and one `Scan` would do too, but a scan has no filter and needs sorted memtables; I did not measure it.

Measured on a loaded `dev` cluster, one order, one refund at a time: p50 4.6, 4.8, 3.9 and 3.4 ms for refunds 1 to 1,000, and the next three thousands. Reads of the order took 1.2 to 2.4 ms throughout.

## Concurrency

The prepare has the amount and the sums, so the plan depends on the order's state. A refund without `amount` always would.

- Optimistic (not built): check at the decision that no other refund has committed, and otherwise plan again. Of n concurrent refunds one wins each round, which is n²/2 attempts.
- **A lock per order in the coordinator's memory** (`Spec.LocksOrder`). It is taken before the order is read again and held until the outcome is applied. A new leader has applied every earlier decision, so the lock needs no log. It replaced the refund's `Spec.Check`.

One order therefore takes one refund per commit latency. Waiters hold no reservation. My first version let them keep their admission, which would count their wait as latency and shed checkouts; they now release it, and 256 per order is the limit.
With the lock disabled, two scenarios of `sim/operations` fail, and so do random seeds (5 failure lines in the first 200).

## Identifiers

`event_id` must be the same for the retry of a refund that a restore has lost, so it can use only what the client sends.

- The refund's index is wrong: retries can arrive in another order, and another refund would inherit the ID.
- "The first refund closed the order" is wrong too. If a partial refund and the remainder are both lost, and the remainder is retried first, its type changes but its ID must not.
- Chosen: a refund without `amount` is `ORDER-refunded`, as before. One with `amount` adds a hash of its key and amount.

I assumed that an order has at most one refund without `amount`. A salvage can keep the remainder, from an inventory group, without an earlier refund of only money. The order is then open again, and its next remainder would have repeated the ID, so `OpenRemainderCount` numbers them.
Salvage recomputes every kept refund's sums. No response has them, so replays do not change.

The response to a checkout has no `refunded_amount`: a record does not say which release wrote it, and a replay must equal that release's response. All reads have it.

## A restore that loses a paid refund

An order of 300 has a partial refund of 100, which the card receives, and a closing one of 200. A restore loses both, and the closing one is repeated first. It now returns 300 under its old `event_id`.
If the consumer had seen the original, the processor pays nothing more, and the sum is right. If not, the card got 400.

No identifier can prevent that. The restored cluster, and the request that it gets, equal those of a history without the partial refund, in which 300 is right.

| Option | Result |
|---|---|
| The amount in `event_id` | The card gets 600 if the consumer had seen the original. |
| Refuse refunds without `amount` of restored orders | Breaks every ordinary refund after a restore, and a new partial refund can exceed the card in the same way. |
| Pay up to the event's `order.refunded_amount` | Underpays a new refund that follows a lost one which nobody repeats. |
| **The consumer pays at most the total less what its other keys have paid** | Chosen, in both examples and the guide. Only the consumer and the processor remember the lost refund. |

The event's amount stays a known issue, `restore-forgets-paid-refund`.

## Checks

3,000 new seeds passed with 2,324 partial refunds and 724 `refund_exceeds_order`. The only failure on the way was the checker's: it took a feed's two events of one order for two reads of it.
