# The upgrade from 47213b0 discarded its evidence of old disks (N129, U12)

- **Found by** reading, and shown by an independent tester (a model): six nodes started this release on old copies without a reboot, and a key committed twice. 47213b0 refused the same disks.
- **Cause:** the marks [moved](../../decisions/recovery/one-location-for-marks.md), and nothing read the old ones.
- **Fix:** a log of format 4 imports the mark by which its release would judge it, as a revoked mark. That shows a loss and proves nothing, so the upgrade still waits for all five members.
- **Rejected:** importing at every first start. The old file stays until a reboot, so it could accuse a later log whose ancestry no longer reaches it. Marks of format 3 are not imported, because they do not say whether their log had served.
- **Test:** `TestMarkOfFormat4ShowsLossOnlyInItsBoot`.
- **Cost:** none after the upgrade.
