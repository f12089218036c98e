# A copy of a dev directory disabled the original

Found by an independent tester (a model): after `dev` had run on a copy, all disks of the original counted as rolled back, for good.

**Cause.** A node's high-water marks have one location per machine, so the copy's marks judged the original's disks.

**Fix.** Before `dev` starts a node, it removes that node's token from the run directories of other dev directories. A switch between
copies then counts as a reboot. A separate location per directory was rejected: a node that is started by hand on a dev disk would not
update those marks, and the next `dev` would flag the intact disk.

**Not changed.** `checkoutdb node` cannot tell a return to the real volume from a rollback, once the node has served from another one. It needs a reboot.
That is U39, which `TestOriginalDisksStayRefusedAfterStartOfTheirCopyAsExpected` shows. It stays for these reasons:

| Option | Why not |
|---|---|
| Accept the earlier volume | A node that has moved to a copy for good, and gets its former volume by mistake, has the same disks and marks. It would lose acknowledged writes. |
| End the refusal at the next reboot | That is [N124](proven-rollback-cleared-itself.md). |
| Accept it if no client has written to the copy | Not built. A mark is a position of the shared log, which heartbeats advance, and a follower acknowledges entries without decoding them. It would not help once a test has written anything. |
| A command that accepts five old disks | `salvage` does that, into a new cluster. |

**Test.** `TestDevOnCopyOfDirectoryLeavesOriginalUsable`.
