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
