# Cancellations during a payment outage blocked unrelated reads

**Found by** an independent tester (a model), as a violation of P101. With the payment database down, one cancellation gave `GET /v1/holds` 503.
After more than 65,536 in one order group, so did the reads of all its earlier holds, declines and adjustments.

**Cause.** A cancellation is logged without a reachable [witness](../../decisions/recovery/witnessed-writes.md), and `reconcile.Gate` was too coarse in two places.
The list of holds waited for every unwitnessed write, and at its memory limit the gate dropped its subjects and held all of them.

**Fix.**

- The list does not wait for declines and adjustments, which write no row of a hold. Any other write still delays it, so a new kind of write is safe by default.
- At the limit the gate keeps the subjects that it has, and of further writes the last index and the lowest subject. Every subject from that one on waits, which includes each dropped one whatever their order.
  An order group's subject is now the attempt's term and sequence, so earlier records are lower. The sequence alone is not enough, because each term starts at a random one.

**Options not built.** Parking cancellations, as holds are, would leave the declines that need no vote, and those from before the outage is noticed. It would also let a parked checkout commit although its cancellation had arrived.
A higher limit only moves the trigger.

**Tests.** `TestListOfHoldsWaitsOnlyForUnwitnessedWritesOfHolds` (sim/rollback), `TestManyUnwitnessedCancellationsDelayNoEarlierRecord`, `TestOverflowDelaysEveryUnwitnessedSubjectAndNoLowerOne` and `TestListWaitsForListedAndUnknownWritesOnly`.

**Cost.** The apply of an unshared write decodes three more fields of its record. No format or message changes.

**Still open.** The subjects of an inventory group are hashes, so by the code over 65,536 unwitnessed creations or patches still delay nearly all its SKUs. Restarts have [their own fix](restart-forgot-unwitnessed-subjects.md).
