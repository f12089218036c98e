# After an upgrade during `rolled_back`, the latest disks counted as rolled back

**Found by** an independent tester of earlier testers' leads (a model).

**Symptom.** The order database reported `rolled_back` under 665f19a and was upgraded. The latest disks then returned without a reboot, and checkouts still got 503.

**Cause.** Earlier releases have no provisional marks, so the marks of the old disks were evidence against the latest ones.

**Fix.** The first start on a log of an earlier version makes its mark provisional if the log says that it is old: a group has a known loss, or all are empty or rolled back.

**Test.** `TestVersion3MarkIsEvidenceOnlyIfItsDiskMayBeLatest`.

**Cost.** If another group on such a disk served under 665f19a, only the comparisons with its peers show that the returning disks lack those writes, as in that release.

**Open.** The returning disks are still flagged if this release never starts on the old ones, or if these had recorded no loss (`TestVersion3MarkOfAbsentDiskFlagsIntactLogAsExpected`).
The node cannot tell that from a real rollback.
