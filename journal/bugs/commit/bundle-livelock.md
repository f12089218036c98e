# Carts that spanned inventory groups livelocked at a sell-out

**Found by** an independent tester of large clusters (a model).

**Symptom.** The last units of a bundle stayed unsold, and up to half of the buyers got 503.

**Cause.** Retries prepared the groups in order, and new carts in parallel. Each side held what the other needed, and a released unit went to
whichever prepare arrived next. Nothing made any attempt win.

**Fix.** A contended prepare waits in the SKU's queue at the inventory leader (`participant/queue.go`), and a released unit goes to the oldest.
An attempt stays queued only if it holds nothing at a later group, which excludes the deadlock that [had ruled out waiting](../../decisions/commit/reservations.md).
Any other attempt retries in the groups' order. `coordinator/queueing.go` has the argument that contention ends.

A queued prepare gets its vote late, possibly after the same customer's next checkout, which would reopen the
[purchase limit's race](purchase-limit-patch-race.md). So a checkout yields to its successor, and from its third retry the successors wait instead.
A new leader's repeated vote can be late too, and follows the same rule. Inferring lateness from the order of replies failed: it also aborted
attempts whose reply was only delayed. The participant marks such votes instead.

A review (by a model) found that a queued first attempt can commit, after which its transaction was recycled while the row's list of debits still
had it. The next buyer could have been declined for that stale amount. Such transactions are no longer recycled.

This fix was incomplete: [timeouts undid it](timeouts-undid-sell-out.md).

**Tests.** `TestBundleAcrossInventoryGroupsSellsOut` (sim), `TestCommittedDebitStaysEndedWhenNextTransactionContends`.

**Cost.** Peer protocol 6; the log is unchanged. A lost late vote costs the attempt's timeout. A customer's writes can wait 1 s behind that
customer's cart for a unit in doubt.
