# A copy of a dev directory disabled the original

Found by an independent tester (a model): after `dev` had run on a copy, all disks of the original counted as rolled back, for good.

**Cause.** A node's high-water marks have one location per machine, so the copy's marks judged the original's disks.

**Fix.** Before `dev` starts a node, it removes that node's token from the run directories of other dev directories. A switch between
copies then counts as a reboot. A separate location per directory was rejected: a node that is started by hand on a dev disk would not
update those marks, and the next `dev` would flag the intact disk.

**Not changed.** `checkoutdb node` cannot tell a return to the real volume from a rollback, once the node has served from another one. It needs a reboot.

**Test.** `TestDevOnCopyOfDirectoryLeavesOriginalUsable`.
