# A restart during a payment outage blocked unrelated reads

**Found by** a developer (a model), as the remainder of [an earlier fix](cancellations-blocked-other-reads.md). It was listed as `restart-during-payment-outage`.

**Symptom.** With the payment database down, one cancellation and a restart of the order nodes gave 503 to the reads of all earlier holds, declines and adjustments.

**Cause.** A checkpoint had only the index of the last unwitnessed write, so the restored `reconcile.Gate` held every subject. It did the same if the first entry after any checkpoint had such a write, whose index it could not know.

**Fix.** A checkpoint has the gate's subjects as *hints* ahead of its metadata, and the gate learns the checkpoint's index.

| Rejected | Why |
|---|---|
| The subjects as replicated state | A leader learns of a witness before the log says so, and would need a second list on the path of every decline. |
| Only the lowest subject | It does nothing for SKUs, whose subjects are hashes. |

**Cost.** About 10 bytes per unwitnessed write in a checkpoint, for at most 65,536, from cluster version 2 on. Before that version the bug remains.

**Tests.** `TestRestartAfterUnwitnessedCancellationBlocksEarlierHold` is the former expected failure, and also requires that the cancellation stays hidden. `TestHintsRestoreTheIndexOfEverySubject`.
