# A new, empty cluster overwrote returning volumes

Found by an independent tester of recovery (a model): all data was lost when the volumes returned one at a time.

**Cause.** Any snapshot beyond the commit index was installed.

**Fix.** The [history chain](history-chain.md) also tells two bootstraps apart.

**Limit.** The empty nodes still form a cluster, even if their marks show that they have served. Erasing all disks is the documented way to
start again after a failed restore, and looks the same.

**Test.** `TestVolumesThatReturnToNewClusterKeepTheirData`.

**Cost.** That of the history chain.
