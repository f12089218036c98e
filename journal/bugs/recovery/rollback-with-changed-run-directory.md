# Old disks served if they returned together with another run directory

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** a developer (a model) during [a related fix](header-before-mark-path-lost-mark.md), and shown on real processes.

**Symptom.** Three members moved to a second `--run-dir` and served. They then started with copies of their disks from before the move, and the first run directory. Nothing rebooted, but the old disks counted as undamaged, and a checkout committed.

**Cause.** Only the disk's `mark-path` led to the previous mark, and an old disk has an old path. A previous mark of another lineage was ignored too.

**Fix.** Each mark directory has a link to the one that replaced it. A start follows the links, revokes the last mark, and copies it. The disk is then judged as in that last directory.
Links end at another boot, another node's directory and one of an earlier release, whose mark may be another node's.

**Rejected.** Leaving a mark of the new lineage in the first directory: a disk that reaches it could still lack later writes. The first version kept any revoked mark of the present directory, but a start on a full disk can leave an outdated one there.

**Cost.** One small write to the run directory per start. A changed run directory no longer stands in for a reboot.

**Limit.** If the disk names no directory of this boot and the run directory has never been used, nothing leads to the mark, and the start counts as a reboot.

**Tests.** `TestRollbackWithChangeOfRunDirectoryIsDetected`, `TestOutdatedMarkOfRunDirectoryHidesNoRollback`, and `TestMarkOfEarlierBootIsNotCopied` for the end of the links.
