# A backup that started again was listed as the latest, but `restore` refused it (N101)

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom:** a payment leader restarted while the accounts were read. `backup` exited with 0, and `restore` claimed that the cluster had lost writes.
- **Cause:** the repeat at a new barrier reset a part's chunks but not its checksums, so it counted the refunds twice. `backup` ran only one of the checks of `restore`.
- **Fix:** a repeat starts from an empty part. `backup` calls `Verify`, as `restore` does, before it adds the point.
  If the stored checksums disagree, `Verify` computes them again from the items, so the intact points that 67b5aa4f wrote restore, and a real mismatch is still refused.
- **Rejected:** refusing every point that needs salvage. A backup of a cluster with `salvage_required` is the documented input of `salvage`. Such a point is added only if the cluster itself reports the loss, and the output says so.
- **Also fixed:** the `salvage` command that `restore --point` prints named no point, and so salvaged the latest.
- **Tests:** `TestBackupThatRepeatsItsBarrierHasChecksumsOfItsItems`, `TestItemsDecideWhetherChecksumsDisagree`.
- **Cost:** a run reads and hashes its point's files once more, after the cluster has been read.
