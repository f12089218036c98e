# Five replicas with different bad blocks of holds never repaired each other (N154)

**Found by** an independent tester of recovery (a model). After a kill under load, each order replica had another bad block in its newest file of customers' holds. The group answered 503 for good.

**Cause.** Each replica waited inside an entry just after its own checkpoint, so every peer's state was too old or too new. Accounts and SKUs escape that by [taking a row as of a later index](../recovery/five-blocked-replicas.md), which covered only `state.Rows`.

**Fix.** `GetRowOrLater` takes any table, and `holds.Writer` uses it. In a group's own records a hold precedes its end, so the write to `state.Holds` does not depend on the customer's row.
The cached counts are dropped whenever a row is later or lost, and scanned again after 100,000 writes. A leader takes no later row, because it checks limits with it.

**Tests.** `TestBlockedReplicasRepairHolds`, at both cluster versions, and `TestUnreadableRowOfCustomerAffectsNoOtherState`.

**Cost.** A type assertion and a call per write of a hold; not measured. No change of format or protocol.
