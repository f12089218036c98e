# A rollback of the order group removed its record of a loss

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** An inventory group lost a sale of 30 units, and `trust-disk` accepted that. The order group then returned to a copy from between the sale and that acceptance.
The refund made the stock 129 of 100 supplied units, and `audit` no longer listed the loss. In the same way, the authorization of a lost charge could be used again.

**Cause.** Only the order group had [the record](refund-restocked-lost-sale.md), and the first opening had replaced the participant's tally, so the second found no difference.

**Fix.** The participant stores a copy of the record, from the batch that replaces its tally, and returns it in each opening. The order group logs any that it lacks before it opens the stream.
The copy stays true: the participant has fenced the attempts of its range, and a rollback of the participant removes the copy with the replaced tally.

**Test.** `TestLossOutlastsRollbackOfOrderGroup` (sim), for a sale and for an authorization, with and without a restart of the participant.

**Cost.** A new stream item, and a new field in openings and in the checkpoints of a participant with a loss.

**Limit.** A loss that a backup carried has no copy, but a rollback to before the restore is detected.
