# A power failure with one full btrfs volume stopped the cluster

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of open leads (a model).

**Symptom.** After all machines had rebooted, checkouts got 503 until that volume had space. With ext4 and XFS they committed.

**Cause.** A reboot changes `mark-path`. [The earlier fix](power-failure-beside-full-disk.md) overwrote it in place, which needs new blocks on a copy-on-write
file system. The node did not start, and the others waited for its report.

**Fix.** The node starts without that write, and repeats it every second. Both marks are revoked before it, and a start that finds the old path revokes them again, so no disk is wrongly proven.

**Test.** `TestClusterRecoversFromPowerFailureIfMarkPathCannotBeWritten`, which forces a new file on a tmpfs.

**Cost.** A restart before the write succeeds needs a verification of the disk.
