# A full disk loses its mark if its log header is written before `mark-path`

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of the recovery fixes (a model), on real processes. It is the case that [an earlier fix](full-disk-lost-previous-mark.md) left.

**Symptom.** A node with a full disk started with another `--run-dir`. Its log header got space, and the node stopped before it had saved `mark-path`. It started, still full, with the first
run directory. Its old disk then counted as undamaged, so three old disks served without a reboot, in 4 of 4 runs. No write was lost, because the other two members had it.
With `mark-path` saved before the stop, the old disk was detected in 2 of 2 runs.

**Cause.** `recoverLog` and `writeMark` remove the previous run directory's mark once the header is written, although `mark-path` still names that directory. The next start never looks in the second one.

**Fix.** The log stores no record until `mark-path` is saved. A start that inherits a mark copies it, saves `mark-path`, removes the previous mark, and only then writes the header.
So the disk always names the directory whose mark has its last record. That also covers a kill between the header and `mark-path` on a disk with space.

**Rejected.** Keeping the previous mark would hide the loss of later writes. A file in the previous run directory that names the new one fails if a reboot has removed that directory.

**Cost.** After a reboot or a change of the run directory, a full disk that could reuse a segment acknowledges nothing until `mark-path` has space. A path of the same length is overwritten in place, except on btrfs.

**Tests.** `TestUnsavedMarkPathKeepsEvidenceOfRollback` and `TestLogRefusesRecordsUntilMarkPathIsSaved` replace an expected failure. On real processes, `mark-path` now precedes the header, and the old disk is detected.
