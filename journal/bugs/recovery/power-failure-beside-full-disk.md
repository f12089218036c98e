# A power failure with one full disk stopped the cluster

**Found by** an independent reviewer of recent fixes (a model).

**Symptom.** After all machines had rebooted, checkouts got 503 until the one full disk had space. The others waited for that member's reply.

**Cause.** An unproven log could not open without a new segment. A real reboot also changes `mark-path`, whose replacement needs a new file.

**Fix.** An undamaged log without a mark defers that segment to its first append. It has no evidence to store, and no mark names its old lineage,
so each later start is unproven too. On a full disk, `mark-path` is overwritten in place, or [later](power-failure-beside-full-btrfs.md).

**Tests.** `TestPowerFailureBesideFullDisksNeedsNoOperator` in the simulator, and `TestClusterRecoversFromPowerFailureBesideFullDisk`.
`TestRebootWithThreeFullDisksWaitsForSpaceOnOne` checks that three full disks stop a group only until one has space.

**Cost.** None known.

**Limit.** The group waits if [only full disks have the longest log](reboot-beside-full-disks.md).
