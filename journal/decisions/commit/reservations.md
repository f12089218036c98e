# Reservations instead of locks

**Problem.** One SKU sells 3,000 units a second, and a prepare is held for about 6 ms, or for seconds during a stall.

| Option | Ceiling for one SKU | During a 2 s coordinator stall |
|---|---|---|
| Row lock from prepare to decision | about 170/s (computed from the hold time) | 6,000 checkouts queue |
| One row per unit | high, but a restock writes a row per unit | sold-out answers are inexact |
| Stock allotted to order groups | no inventory round trip | an exact sold-out answer and a linearizable read need all groups |
| Reservations that expire on a timer | high | a late commit oversells |
| **Escrow: any number of reservations per row** | the inventory group's throughput | nobody waits while unreserved stock remains |

A vote is yes or no only if it holds however the other reservations end. Anything else is *contended*, which aborts the
attempt and retries after a random backoff. Waiting at the participant instead would deadlock two carts that cross groups.

**Where votes are computed.** The leader could evaluate a prepare and replicate only its effect, which would save four
account lookups per checkout. It would also need speculative state that is undone when leadership is lost. Every replica
evaluates at apply instead; accounts are cached, so the lookups cost little until the cache is exceeded.

**Reads.** A row keeps only sums and a count, not a list of its reservations. A waiting read remembers the newest serial
number at its read point, and each decision updates the waiters that include it. The same structure, over all rows, gives
the barrier for whole-database lists and the in-doubt age.

## Contention that never ends

A stress workload at 15,000/s (sell-outs, three accounts with 15% of the traffic, 5% refunds, 5% deposits, carts of up to
40 lines) collapsed: p99 of 7 s, 4% of checkouts unanswered, no wrong answer.

**Wrong guess: a livelock between retries.** A retry prepared its contended side last, so two retries could hold each
other's rows. That livelock is real, and retries now take one order (payment, then inventory), but the result did not change.

**Cause.** A sold-out SKU with 90 restocking refunds a second, or an empty account with 250 deposits a second, nearly always
has a pending credit. No vote could then say *no*, so every buyer retried, and they arrived faster than the credits.

| Option | Result |
|---|---|
| Ignore credits that were prepared after the request arrived | Not linearizable: a read can already have seen the credit. |
| Decline on the value that a read would return | Overlapping credits keep that value above zero too. |
| Reserve against pending credits | Needs cascading aborts across coordinators. |
| Participants refuse credits on a contended row | Credits then need many retries to find the row open. |
| **A coordinator delays a credit behind its earlier contended debits, and one shortage vote declines all of them** | Chosen: p99 67 ms, none unanswered, longest wait 1,598 ms. |

The long waits came from the delay's limit: once credits reached it one by one, they formed the same stream again. They are
now released together, and the retry backoff ends at 8 ms instead of 32: p99 51 to 73 ms per window, longest wait 399 ms.
(Single runs on a busy machine.) A contended attempt also waits for its other votes now, since a *no* saves the retry,
and a sold-out hint applies only from the quantity that was refused.
