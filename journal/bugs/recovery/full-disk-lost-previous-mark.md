# A full disk lost its mark at the second change of the run directory

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It was a regression of [another fix](changed-run-directory-on-full-disk.md).

**Symptom.** A node with a full disk started with another `--run-dir`, and then with the first or a third one. Its old disk later counted as undamaged, so three old disks served.

**Cause.** The first start moved the mark to the new run directory, but could not write `mark-path`, which still named the previous one.

**Fix.** A start that defers its header copies the mark. The previous one is removed once `mark-path` is saved, or before the first mark of a saved lineage.

**Rejected.** Never removing it: a copy of the disk that names the previous directory reaches that mark, which would hide the loss of later writes.

**Limit.** If the log could still be written while `mark-path` could not, a start with the first or a third run directory found no mark, as after a reboot. That needed [another fix](header-before-mark-path-lost-mark.md).

**Tests.** `TestFullDiskKeepsMarkAcrossRunDirectoryChanges`, and `TestKeptMarkDoesNotHideLossOfLaterWrites` for the removal.

**Cost.** Both run directories have a mark until `mark-path` is saved.
