# Two waits after a reboot that cannot be shortened

**One missing member stops a rebooted group.** Let A and B be unverified and C silent. A write may be on exactly those three, and A and B
may be the two old disks that a group must tolerate. The four reachable members then have the same state as in a run without that write.
Other groups cannot decide it, since they know no declines or patches. So every group with one silent and two unverified members must
wait, and any other has three verified members and serves. The alternatives are to tolerate only one old disk, or `trust-disk`.

**A rebooted order group waits for every inventory group.** An independent tester of scaled-out clusters (a model) found that it reported no
problem meanwhile. It now reports `unconfirmed` with the groups that it needs. The wait stays: a stock adjustment has no payment
participant, so only that inventory group can show that it was lost. Without the wait, another tester got acknowledged writes on old disks,
which no set of disks had afterwards (`TestOrderGroupThatLostAdjustmentWaitsForInventory`).

**Failed attempt.** A developer of recovery (a model) built a variant in which an order group waits only for its payment groups and its neighboring order groups.
To replace the missing witnesses, it relied on [the log position that follows each adjustment](../../bugs/recovery/rollback-of-adjustment.md), and an inventory group
sent its own to the payment groups through an order group on the same disks after each commit. On real processes, that passed the tester's case and the six cases of old disks that had led to the wait.

It fails if the position does not arrive. In the simulator, a replica set was cut from the payment nodes, and then did one of two writes with another set:
an adjustment of that set's SKU, or a sale to that set's customer. The other set stopped, and the first rebooted onto older disks.
The variant acknowledged a cancellation there, which the latest disks lack. Without the cut it refused. Another group knows both commits, so the guarantees require a refusal, and the code was discarded.

**Why no variant works.** After that reboot, every running machine has the same state as after a plain reboot without the write. To differ, a payment group
would have to store the position before the other set learns of the write.

| Option | Result |
|---|---|
| Hold an adjustment's decision until a payment group has its position | Restocking stops with the payment database, and the sale stays uncovered. |
| Also hold each inventory vote | Every checkout takes two more commits, and needs a second order group and its payment group. That breaks the promise that it needs only its own three groups. |
| Record at the payment groups that a silent set's streams are closed (not built) | It helps only if that set failed well before the reboot, and reopening a stream needs those further groups too. |
| Serve only reads | It breaks the promise that a rolled-back group refuses requests. |

**Tests.** `rebooted_majority_waits.py` and `reboot_waits_for_inventory.py` in `e2e/testdata/knownissues`, both expected to fail.
`TestRebootedSetWaitsForOnlyWitnessOfLostWrite` in the simulator has both counterexamples.
