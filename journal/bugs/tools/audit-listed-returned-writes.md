# `audit` listed a deposit as lost after its disks had returned

Superseded by [No group serves after a known loss](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester (a model), as a lead.

**Symptom.** `trust-disk` accepted old payment disks. The latest ones then returned, with another `trust-disk`. The balance had the deposit, but `lost_write` named it, which invites a second deposit.

**Cause.** A recorded loss applied for ever. The return was not even recorded if the tallies were equal.

**Fix.** A stream records a loss again if the participant has no attempt since the last record, and its last attempt differs from that record's.
A record whose range reaches a later record's start is superseded, for `audit` and for refunds. Its `accepted_loss` stays listed, since the acceptance happened.

**Failed attempt.** Recording only if the participant's last attempt lay in a lost range hid the loss when the old disks returned once more: their tally had been replaced by an equal one.

**Test.** `TestAuditOmitsWritesThatReturnedWithTheirDisks`. [Another test](../recovery/restock-withheld-after-newer-copy.md) covers the refund.

The loss of a restore needed [a later fix](../recovery/returned-restore-stayed-lost.md).

**Cost.** One more `accepted_loss` per return.
