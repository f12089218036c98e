# A new inventory leader reserved the refused prepares of a failed coordinator

**Found by** a lead from reading the [inventory queues](queues-delayed-unrelated-carts.md), which a developer (a model) confirmed in the simulator.

**Symptom.** An order group failed during a sell-out, and then the inventory leader changed. Other groups' buyers got 503 for restocked units until the order group returned.

**Cause.** Votes are not logged, so a new leader reserves every pending prepare. Only the coordinator removed a refused one.

**Fix.** While a prepare has been pending for over 1 s, the inventory leader logs its refusals every second, which removes those prepares on all replicas.
`participant/refusals.go` shows why none of them can commit.

**Test.** The lost leader in `TestQueuedPreparesOfLostCoordinatorTakeNoRestock` (sim).

**The rest, `reserved-refusals`.** If the inventory leader fails within about 2.5 s of the coordinator, its successor cannot know the votes. It need not: no leader accepts debits beyond the stock, so at most the stock at the takeover can commit,
whichever were refused. The new leader now counts no more than that of its inherited debits (`Reservation.LimitInheritedDebits`), and later restocks are free. Its repeated votes come first, so it accepts an inherited debit only on a row that needs no such limit.
Logging every refusal at once would have cost an entry per batch of a sell-out, and still left a window. Refused prepares can still cover units that existed at the takeover.
The tests are `TestEarlyTakeoverReservesRefusedPrepares` (sim) and `TestInheritedDebitsTakeAtMostQuantityAtTakeover`.

**Cost.** One command type in log version 4, and one pass over the pending prepares per second during an outage.
