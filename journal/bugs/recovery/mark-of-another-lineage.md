# Three old disks served without a reboot

Found by an independent tester of recovery (a model): after an upgrade, a key rotation or a start on an empty disk, three old disks served without acknowledged writes.

**Cause.** A mark of another lineage was ignored and then overwritten.

**Fix.** Such a disk counts as rolled back, and the last mark of a lineage that may have served is kept. Cost: a start on another disk is reported as `damaged_log`.

The first version also accused the right disk after two revocations in a row, or after a start without the run directory. A log that reaches
the mark now takes over its evidence.

**Tests.** `TestMarkOfAnotherLineageShowsRollback`, `TestMarkOutlivesStartsOnOtherDisks`, `TestRevokedMarkDoesNotAccuseItsSuccessors`.
