# A full disk could not start with another run directory

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [another fix](repeated-start-forgot-previous-mark.md).

**Symptom.** All nodes restarted with another `--run-dir`, or rebooted with one that survives. A node with a full disk did not start, and its group waited for its report.

**Cause.** A log with a revoked mark had to write a header at once, even if it reached that mark. Earlier, the second attempt had started only because it had forgotten the mark.

**Fix.** An undamaged log that reaches its revoked mark defers the header too. The mark moves to the new run directory, so it still shows an old disk.
The new lineage's own mark stays provisional until a header has that lineage; it would otherwise accuse this disk at the next start.

**Cost.** Moving the mark caused [a regression](full-disk-lost-previous-mark.md). A log that ends before its mark must still store that before it starts.

**Test.** `TestFullDiskOpensWithMarkOfPreviousRunDirectory`.
