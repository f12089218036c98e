# `salvage` took `recover-quorum` for proof that a write was aborted or older

- **Found by** an independent tester of the operator's tools (a model), on real processes. 67b5aa4f has both.
- **Symptoms,** when a given-up disk was merged with a source from after `recover-quorum`:
  - An acknowledged order in the disk's uncommitted tail was voided as aborted. Without that second source it was kept.
  - An acknowledged patch was reverted to the price of a later backup, while an order at the new price was kept.
- **Cause:** a later term proves that a leader had all acknowledged writes, unless the terms have the gap of `recover-quorum`. One of five comparisons checked for that gap.
- **Fix:** all do, and so does that of two backups. Such a tail now counts as committed: it is kept, or `salvage` asks for `--prefer` if the cluster has other writes. So it does for two prices.
- **The first fix missed** a backup from after a resize too, as another tester (a model) showed: a later step always won. It now needs no gap between the two sources' highest terms of attempts (`TestBackupOfSuccessorIsRecentOnlyWithoutRecovery`).
  That misses a gap beside another order group whose term an earlier `recover-quorum` had already raised as far. The report then still has `attributes_chosen`.
- **Tests:** `TestTailOfGivenUpDiskIsNeverLeftOutSilently`, which had accepted the voiding because the report listed it, and `TestBackupFromAfterRecoveryRevertsNoPatchOfGivenUpDisk`.
- **Cost:** a backup from after any `recover-quorum` needs `--prefer` beside earlier sources, if a SKU's attributes differ. A backup has no chain that could show which writes were kept.

**A returned disk.** A later tester (a model) started a given-up disk before its dump. Its intact groups rejoined and took the high terms, and the check of a resized backup compared the sources' highest terms, so it missed the gap and reverted a patch.
It now takes the replaced group's own last term (`TestOtherGroupsOfReturnedDiskHideNoRecovery`).
