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
The file follows the log by one tick and one write. A copy of a whole disk from before that can still create the group, since it is exactly what a founding member has.
