# A new, empty cluster overwrote returning volumes

Found by an independent tester of recovery (a model): all data was lost when the volumes returned one at a time.

**Cause.** Any snapshot beyond the commit index was installed.

**Fix.** The [history chain](../../decisions/recovery/history-chain.md) also tells two bootstraps apart.

**Limit.** The empty nodes still form a cluster if none has a [bootstrap marker](empty-nodes-formed-new-cluster.md).

**Test.** `TestVolumesThatReturnToNewClusterKeepTheirData`.

**Cost.** That of the history chain.
