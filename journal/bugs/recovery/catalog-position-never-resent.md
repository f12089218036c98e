# A catalog write whose position was lost stayed without evidence

Superseded by [witnessed writes](../../decisions/recovery/witnessed-writes.md).

**Found by** an independent tester of rollbacks and accepted losses (a model).

**Symptom.** A price was patched while the first order group was down. Ten seconds after its return, the inventory group rebooted onto older disks,
and served the old price without `rolled_back`.

**Cause.** The inventory leader sent [its position](rollback-of-unshared-writes.md) once, and a new stream learned only the start of its leadership.

**Fix.** The order group acknowledges a position with a `ProbeItem` in its stream, and a confirmed inventory leader repeats its report until one covers the
last catalog write. All replicas apply that item, so a new leader continues. A checkpoint counts as a catalog write. An order leader that loses its entry
revokes the acknowledgement with its next opening. A late report, or the answer to the second batch, no longer replaces a later position.

**Rejected.** The applied position in the opening would not cover a report lost on an open stream.

**Test.** `TestLostProgressReportIsResent`.

**Cost.** Five small messages per 100 ms from each such inventory leader while the first order group is unreachable, and one report when a restarted replica first leads.
