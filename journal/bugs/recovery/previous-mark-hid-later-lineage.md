# A disk that was set aside during a change of run directory returned undetected

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of the storage fixes (a model), on real processes. Earlier releases have it too.

**Symptom.** Three members each moved to an empty disk, or an older copy, and to a second `--run-dir` in one stop, and served. Their former disks then returned without a reboot, counted as undamaged, and a checkout committed.

**Cause.** The former disk's mark stayed in the first directory. A mark of the disk's own lineage there took precedence over the later mark of another lineage.

**Fix.** The directory that the disk names is ignored if another one has had a later start and has an unrevoked mark that may have served. The disk is then judged as if the run directory had never changed.
The modification times of the [links](rollback-with-changed-run-directory.md) give the order, because a start on an empty disk knows no directory to link.

**Rejected.** Preferring any unrevoked mark of the present directory: that of an abandoned disk would flag the latest one.

**Cost.** If the clock is set back between the two starts, the order is reversed: the former disk is missed, or an intact one is flagged and catches up.

**Open.** After a move to an empty disk, a former disk that returns with its former run directory is undetected: neither names the second directory.
Only a path outside both, such as the optional marker directory, could; that was not tried. Nor is the later mark preferred once another start has revoked it without serving.

**Tests.** `TestFormerDiskAfterChangeOfRunDirectoryIsDetected`, `TestLatestDiskReturnsToFormerRunDirectoryUndamaged`, and the expected failure `TestFormerDiskWithFormerRunDirectoryIsUndetectedAsExpected`.
