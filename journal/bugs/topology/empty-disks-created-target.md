# Five unmounted volumes formed a resize's new group again (N121)

**Found by** an independent tester (a model). The resize finished onto the mount points, and the group was rolled back when the volumes returned.

**Cause.** Any empty replica created its group while the topology had that as importing.

**Fix.** With its first topology, a disk stores how many groups existed by then (`first-creatable-group`). It creates only later ones, and joins the others as an empty disk.

A mark in the topology that the group has had a leader was rejected: it follows the election by seconds, and the tester's reboot came within them.
A list of the groups that a disk may create would be missing after an upgrade during a resize; a missing number means 0, as before.

**Disks that lose only their logs** kept the file, and created the group again. That was found by reading, and the simulator then showed it as an early verification.
A disk now raises the number once its log has the group. Raising it before the creation was rejected on paper: a power failure between the two writes would leave no disk that can create the group.

**Tests.** `TestEmptyDisksDoNotCreateTargetAgain`, `TestDisksWithoutLogsDoNotCreateTargetAgain`, and `TestResizeRaisesFirstCreatableGroup` on real processes.

**Cost.** One small file, which is written once more per new group. A resize whose new set has three erased disks is cancelled after its timeout, and has to be started again.
The file follows the log by one tick and one write.

## Old copies of the spares' disks

**Found by** reading (a model), and reproduced in the simulator: five members rebooted onto copies from before the resize, and created the group again, although it had copied all its rows.

**Cause.** Such a copy is exactly what a founding member has, so no file on it can help. After a reboot, only the source knows that the group has existed.

**Fix.** From cluster version 2 on, the first election needs [the source's permit](target-waits-for-dead-member.md), which ends with the first page. The copies wait with `creation_permit`.
A group that has had a leader but no page can still start again, and has nothing to lose.

**Test.** `TestCopiesOfSparesDoNotCreateTargetAgain`.
