# U2, U14: `bootstrap` formed a second cluster on images of its disks

**Found by** an independent tester (a model), on real processes. [The first response](../../decisions/recovery/four-remaining-wrong-answers.md#a-second-bootstrap) was a warning. The third trigger is from reading.

**Symptom.** Every node rebooted onto an image from before the bootstrap, `bootstrap` created empty groups, and committed keys counted as unused.

**Cause.** An image has its disk's ID, and three things authorized a creation by that ID alone.

| Authorization | Fix |
|---|---|
| A record that is still `started`, although the cluster has served | The command creates the payment groups first, which serve nothing alone. It records that, and from then on creates nothing unless some disk has a group. |
| A kept `--confirm-disks` code | The code also covers a random ID of each node's process. |
| A permit whose file system is rolled back in place, without a reboot | Its use also leaves a marker in `/dev/shm`, which lasts as long as the permit's boot. |

**Wrong guess.** The earlier entry held that nothing tells such images from an interrupted first start. That is true only if the first start can be interrupted with all disks empty *after* the record allows a cluster that serves.

**Rejected.** Creating the groups reserved, as for a restore, and releasing them after `finished`: a cluster would then wait for its last node. Binding the record to the nodes' boots: an interrupted run could not continue after a reboot.

**Cost.** One more round of requests, and an empty file in `/dev/shm` per bootstrap. A code ends at a node's restart. A `started` record of 67b5aa4f with all disks empty needs a new `init`.

**Limits.** An image from after the payment groups' creation is a consistent copy of the cluster, with the same effect as any. A container that loses its `/dev/shm` loses the marker.

**Tests.** `TestUnfinishedBootstrapRefusesImagesOfItsDisks`, `TestKeptCodeConfirmsNoImagesOfItsDisks` and `TestUsedPermitOnRolledBackFileSystemAuthorizesNothing`.
