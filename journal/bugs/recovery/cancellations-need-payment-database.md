# Writes that move no money need the payment database (U49, open)

**Found by** a model, from reading, and reproduced in the simulator. While the payment database is down, a cancellation gets no answer. Declines, holds, adjustments, patches and SKU creations are the same.

**Cause.** Such a write is revealed only once [other disks have its position](../../decisions/recovery/witnessed-writes.md). Without that, a reboot onto old disks let a cancelled key commit.

**Options,** none of which was built:

| Option | Objection |
|---|---|
| Answer without a witness during the outage | That is the wrong answer again: after a rollback no disk shows the write, so the cluster serves without it. |
| Another replica set of the order database as the witness | The default ten nodes have no other set. In larger clusters, the same copy of one database would roll both back. |

**Test.** `TestCancellationWaitsForPaymentDatabaseAsExpected`.
