# A repeated start forgot the previous run directory

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** a reading of the start's code (a model). It was not shown on real processes.

**Symptom.** A node starts on an old disk with another `--run-dir`, and its first attempt fails, as on a full disk. The next attempt does not flag the disk as rolled back.

**Cause.** `mark-path` was overwritten before the log was opened, so only the first attempt knew where the previous mark was.

**Fix.** It is overwritten after the log has stored that evidence. Both marks are still revoked first, so the old path proves no disk.

**Cost.** It caused [a regression on full disks](changed-run-directory-on-full-disk.md). A crash between the two steps needs a verification of the disk, as does the changed directory itself.

**Test.** `TestRepeatedStartUsesMarkOfPreviousRunDirectory`.
