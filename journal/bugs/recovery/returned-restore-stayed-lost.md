# The loss of a restore stayed in force after its disks had returned

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the commit protocol's fixes (a model).

**Symptom.** A participant returned to disks from before a restore, and then to its latest disks, each with `trust-disk`. The refund of a restored order left the stock at 70 of 100,
and `audit` named a restored deposit as lost although the balance had it.

**Cause.** [A later record supersedes an earlier one](../tools/audit-listed-returned-writes.md) by the participant's last attempt, which does not show whether it has the restored rows. The loss of a restore was therefore exempt.

**Fix.** The exemption is gone. The opening shows disks without the restore: they have adopted the backup's ID from a stream, or have a copy of that loss's record.
If a record for such disks would supersede the loss of the restore, its range starts at zero.

**Failed attempt.** Without that rule, the next opening of the disks without the restore superseded the loss, and the refund added stock.

**Tests.** `TestLossOfRestoreFollowsReturningDisks` and `TestLossOfRestoreEndsOnlyWithRestoredDisks` (sim).
Their first version restarted all nodes as soon as the report had ended. With some seeds, and also without this fix, the rollback was then reported again.

**Cost.** One more `accepted_loss` per return.
