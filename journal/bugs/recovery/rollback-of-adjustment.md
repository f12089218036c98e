# Old disks served without a stock adjustment

Superseded by [witnessed writes](../../decisions/recovery/witnessed-writes.md).

**Found by** an independent tester of the core (a model).

**Symptom.** The five order nodes rebooted onto copies from before an adjustment that was 10 s old. No problem was reported, and the removed units were sold.

**Cause.** An order group [sent its log position](rollback-of-unshared-writes.md) only after a decline or a cancellation, because tallies cover commits.
But an adjustment's only tally is shared with an inventory group, which by default is on the same disks.

**Fix.** It also sends the position after each commit without a payment participant.

**Test.** `TestRebootOntoDisksWithoutAdjustmentIsRefused` in the simulator.

**Cost.** Adjustments cause up to ten small log entries per second and payment stream. Copies of the two databases from different moments can need `trust-disk`
if only an adjustment lies between them.

**Limit.** As for a decline, a reboot onto old disks before the position arrives is not detected.
