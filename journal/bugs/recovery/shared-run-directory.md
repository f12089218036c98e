# Two nodes with one run directory flagged each other's disks

Superseded by [one location for the marks](../../decisions/recovery/one-location-for-marks.md).

**Found by** an independent tester of earlier testers' leads (a model).

**Symptom.** Each machine ran an order node and a payment node with the same `--run-dir`. After a process restart on intact disks, a database waited for `trust-disk`. 665f19a served.

**Cause.** Both nodes wrote one mark. That was harmless until a mark of another lineage began to show a rollback.

**Fix.** The first node claims the directory in `mark-owner`. Any other node, of any cluster, uses its own subdirectory.

**Rejected.** A subdirectory for every node. An upgrade would have to move the mark, or would lose its proof and wait for all five members.

**Test.** `TestNodesWithOneRunDirectoryKeepTheirProofs`.

**Cost.** One file in the run directory.

**Open.** At the upgrade itself, the first node may inherit the other's mark, which names no node. That looks like an old disk, so the disk is flagged
(`TestVersion3MarkOfAbsentDiskFlagsIntactLogAsExpected`). Ignoring such marks would hide real rollbacks.
