# A hold's units were written off although they fit the stock (N115)

**Found by** an independent tester of client histories (a model).

**Symptom.** A release met a stock near 2^53-1, and its client disconnected. The stock was lowered to 10. Seconds later the hold expired, and its 5 units were written off.

**Cause.** The refused release ended its transaction, and left the SKU in a map of the leader for the next release, however much later that came.

**Fix.** The map is gone. The transaction itself retries at once, and writes off the SKUs that its directly preceding attempts have found full. Any other abort, or a wait for
an unreachable group, discards them. A hold with twelve full SKUs also expires on time now; each SKU had cost one pass of the 250 ms retry scan.

**Rejected.** Letting inventory refuse a write-off that fits: a coordinator of the previous release would repeat that write-off forever during an upgrade.

**Tests.** `TestAbandonedReleaseCausesNoLaterWriteOff`, `TestHoldOfManyFullSKUsExpiresOnTime` (sim).

**Cost.** None outside a release that is retried, which is planned again.
