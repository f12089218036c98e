# U14: disks that ignore `fsync`, and machines that return with their memory

**Found by** a reviewer (a model), by reading. The fault model listed both as not covered. The permit of the same item [is fixed](bootstrap-on-disk-images.md).

**Symptom.** If every disk drops its last synced writes at a power loss, the cluster serves without them, and a retry commits again.

**Open, because no fix exists.** The disks and the run directories then equal those after a power loss at an earlier moment, and that cluster must serve. If all machines return to snapshots with their memory, even the processes equal those of that moment.
A read after each write would not help, because the disk's cache answers it. After a reboot, such disks are old ones, so the fault model's rules for those apply if only some lose writes. A single machine that returns with its memory was not tested.

**Test.** `TestPowerLossOfDisksThatIgnoreSyncLosesCheckoutAsExpected`.
