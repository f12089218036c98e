# A restore erased accepted losses

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `trust-disk` and a resize, `audit` was clean, although a deposit replayed as committed and the balance lacked it.

**Cause.** The losses were only in the order groups' metadata, which a backup does not copy.

**Fix.** A loss now has the names and slots of its two groups instead of an ID, so it holds in any layout. The manifest lists the losses, and the command
that finishes a restore gives each to the order groups that have its records.

**Test.** `TestAuditListsEveryCommitOfAcceptedLoss` repeats its audit after each of a chain of resizes.

**Cost.** The unreleased encoding of a loss changed in logs, metadata and group states.
