# Five unmounted volumes formed a resize's new group again (N121)

**Found by** an independent tester (a model). The resize finished onto the mount points, and the group was rolled back when the volumes returned.

**Cause.** Any empty replica created its group while the topology had that as importing.

**Fix.** With its first topology, a disk stores how many groups existed by then (`first-creatable-group`). It creates only later ones, and joins the others as an empty disk.

A mark in the topology that the group has had a leader was rejected: it follows the election by seconds, and the tester's reboot came within them.
A list of the groups that a disk may create would be missing after an upgrade during a resize; a missing number means 0, as before.

**Test.** `TestEmptyDisksDoNotCreateTargetAgain`.

**Cost.** One small file. A resize whose new set has three erased disks is cancelled after its timeout, and has to be started again.
Disks that keep this file and their topology but lose their logs can still create the group, as can old copies of a spare's disk.
