# A waiting debit is judged at a read point

**Reverted.** 84c430c4 has the code. It [stored false declines](../../bugs/commit/read-point-declined-falsely.md), and no variant can avoid that. The rest of this entry describes it as it was built.

**Problem.** A No needed a moment at which the SKU was short however its reservations ended: two generations of reservations without a new credit, and more after each abort.
So credits and declines excluded each other. Each earlier fix chose which of them lost: [late expiries](../../bugs/commit/contended-holds-expired-late.md), [503s](../../bugs/commit/expiries-starved-declines.md), or [some of both](../performance/expiry-batches.md).

**Decision.** Each SKU is its own linearizable object, so a decline needs only one position in that SKU's order, during its request. A credit that passes waiting debits leaves a *read point*: the row's bounds just before it.
Only earlier reservations change those bounds. A debit that arrived before the point and is reserved later is *backdated* to it, if its units were free from there on. Once the point's units are sold, the other debits from before it get their No.
`participant/escrow/timeline.go` has the argument, and `TestAnswersAtReadPointsHaveOneSerialOrder` checks every answer of random histories against the order that the code claims.

[Two](reservations.md) [entries](../../bugs/commit/slow-refunds-kept-sku-contended.md) had found that a plain read never shows 0, because a returned unit takes a generation to sell. Backdating is what they lacked.
A third had rejected it for three obstacles, which turned out small:

| Obstacle | Answer |
|---|---|
| Reads would wait for queued debits | Only while the row has points, and then for about one generation more. |
| Priorities would conflict with positions | Units go to any debit. It is backdated only as far as every later point can spare them. |
| Every debit would wait for two whole generations | Credits still wait for a batch. A point is needed only when they pass. |

The moment of such a decline is one of the SKU's order, as that of a read is, and not one of the order groups' logs: the sale of the last unit can be logged after a concurrent credit that it precedes in that order.
A read of the SKU has always been able to return that 0. The guarantees have no single order over SKUs and customers.

Nothing is logged or sent differently. The points are the leader's, and its successor reserves every pending prepare, so its reads include each backdated debit.

## Options

The simulator, three seeds each. Delays are its `LinkDelay`; 20 ms is a mean round trip of 30 ms. The loads are `runSale`, `runShoppers` and that of `TestRefundsOnSlowLinksLeaveRoomForDeclines`.

| Option | Sale at 5 ms: p99, ms | Sale at 60 ms: late expiries of about 350; carts without an outcome | 50 customers at 20 ms: late of about 970; p99, ms | Four inventory groups at 20 ms: without an outcome | Refunds at 100 ms: without an outcome |
|---|---|---|---|---|---|
| Before | 193 to 198 | 62 to 104; 2 to 25 | 0 to 6; 1,489 to 2,514 | 24 to 30 | 0 |
| Read points, and no credit ever waits | 207 to 211 | 0; 0 | 0; 1,974 to 2,233 | 0 | 322 to 361 |
| **Read points, and an expiry's deadline always applies** | 192 to 193 | 0; 0 | 0; 1,510 to 1,734 | 0 | 0 |

Never queueing credits would have removed much code, but it was slower in most loads. Its failure with refunds was not traced.

**Cost.** While credits pass a sold-out SKU's queue, a read of its stock also waits for the debits that were queued before them, and `min_stock` is lower by the units that those may take.
A No from a point has no `CauseVersion`, so its client liveness check cannot start early. An uncontended checkout pays one comparison per line at its reservation and one at its release, and 8 bytes per reservation and per reserved row.
