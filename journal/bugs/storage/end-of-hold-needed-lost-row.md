# The expiry of a hold whose customer's row was lost stopped the order group (N155)

**Found by** an independent tester of recovery (a model). A block of `CustomerHolds` was lost on all five replicas and already reported. At the hold's expiry, all checkouts of the group began to time out.

**Cause.** Every replica reads the customer's row to apply a hold or its end, but the leader proposed them without that read. A release and a hold's checkout had the same mistake, and so had a new hold whose limit the cached counts decided.

**Fix.** The leader reads the row first, in the reads that it already makes for an expiry, a release or a checkout. A lost row then refuses that request, and the expiry scan repeats the hold after a repair.
A new hold ignores the cached counts while a repair is failing. A row that goes bad after the read, or under a new hold before the repair has failed, now gets a [deferred change](change-of-lost-row-stopped-group.md).

**Rejected.** Skipping the row's write at the apply would make the replicas' states depend on their damage.

**Tests.** `TestHoldDoesNotEndWhileRowOfItsCustomerIsLost` and `TestCountsDoNotReplaceReadOfDamagedStore` fail without the fix.

**Cost.** One read of a row on the leader per expiry, and one or two with a decoding of the hold per release or checkout of a hold; not measured. Other checkouts are unchanged. The hold keeps its units while the row is lost.
