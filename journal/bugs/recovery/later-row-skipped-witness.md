# N126: a repaired follower revealed an unwitnessed patch

**Found by** an independent tester (a model), on real processes.

**Symptom.** A patch committed while the payment database was down, and got 503. A follower with a bad block took that SKU as of the patch's index, became the leader, and returned the new price.
A rollback of the order nodes then lost the patch without a report.

**Cause.** The later row already had the patch's version, so the follower found the precondition failed, and recorded no unshared write. The creation of a SKU had the same mistake, because its later row exists.

**Fix.** A catalog write to a later row counts as an unshared write, whatever its apparent outcome. The saved rows of a backup, the only other state that depends on such a row, were already dropped.

**Rejected.** Counting every catalog write on every replica would keep the replicas' gates equal. But a refused patch or a repeated import would then make its SKUs unreadable while the payment database is down.

**Cost.** If the write was in fact refused, that replica needs one more witness once it leads.

**Test.** `TestCatalogWriteOfLaterRowNeedsWitness`.
