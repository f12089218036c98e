# A node with over about 1,285 groups discarded its intact log at every restart (N116)

- **Found by** an independent tester of recovery (a model), with `payment_groups = 1300`.
- **Cause:** recovery read a segment's header up to an estimate of 128 bytes per group. A group's summary had grown to 179 bytes, so the header looked torn. The estimate also counted only the groups of the current start.
- **Fix:** recovery reads the size that the header's frame states. Raising the estimate would have failed at the next new field.
- **Test:** `TestLogOfManyGroupsIsIntactAfterRestart`.
- **Cost:** a second read per segment whose header exceeds 64 KiB.
