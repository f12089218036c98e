# A backup could carry a loss that `restore` refuses

Superseded by [no accepted losses](../../decisions/recovery/no-accepted-losses.md).

- **Found by** a reading of the code (a model), after a lead that `FinishRestore` may reject or misorder carried losses. It was shown with a fake group, not on real processes.
- **Symptom:** the manifest's `max_term` was below the term of a loss. `FinishRestore` refuses such a loss, so the restore could not finish.
- **Cause:** `max_term` came from the barriers, and the losses from states that are read after them. A loss accepted in between has a later term.
- **Fix:** `max_term` also covers the losses.
- **Test:** `TestMaxTermCoversLossAcceptedAfterBarrier`.
- **Cost:** none.
- **Not reproduced:** the wrong order. `FinishRestore` appends the carried losses after the group's own, but a restoring group has no attempts beyond the restored ones, and `restore` [does not finish it](restore-stuck-after-accepted-loss.md) beside a loss of those.
