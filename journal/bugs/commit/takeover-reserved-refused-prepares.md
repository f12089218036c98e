# A new inventory leader reserved the refused prepares of a failed coordinator

**Found by** a lead from reading the [inventory queues](queues-delayed-unrelated-carts.md), which a developer (a model) confirmed in the simulator.

**Symptom.** An order group failed during a sell-out, and then the inventory leader changed. Other groups' buyers got 503 for restocked units until the order group returned.

**Cause.** Votes are not logged, so a new leader reserves every pending prepare. Only the coordinator removed a refused one.

**Fix.** While a prepare has been pending for over 1 s, the inventory leader logs its refusals every second, which removes those prepares on all replicas.
`participant/refusals.go` shows why none of them can commit.

**Test.** The lost leader in `TestQueuedPreparesOfLostCoordinatorTakeNoRestock` (sim).

**Not covered.** If the inventory leader fails within about 2.5 s of the coordinator, its successor cannot know the votes, and all those prepares stay in doubt (`TestEarlyTakeoverReservesRefusedPreparesAsExpected`).

**Cost.** One command type in log version 4, and one pass over the pending prepares per second during an outage.
