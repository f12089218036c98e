# Two waits after a reboot that cannot be shortened

**One missing member stops a rebooted group.** Let A and B be unverified and C silent. A write may be on exactly those three, and A and B
may be the two old disks that a group must tolerate. The four reachable members then have the same state as in a run without that write.
Other groups cannot decide it, since they know no declines or patches. So every group with one silent and two unverified members must
wait, and any other has three verified members and serves. The alternatives are to tolerate only one old disk, or `trust-disk`.

**A rebooted order group waits for every inventory group.** An independent tester of scaled-out clusters (a model) found that it reported no
problem meanwhile. It now reports `unconfirmed` with the groups that it needs. The wait stays: a stock adjustment has no payment
participant, so only that inventory group can show that it was lost. Without the wait, another tester got acknowledged writes on old disks,
which no set of disks had afterwards (`TestOrderGroupThatLostAdjustmentWaitsForInventory`).

A second attempt found no safe part to serve either; the options were compared on paper.

| Option | Result |
|---|---|
| Serve requests that need nothing from that inventory group | Every keyed write needs the lost key, and forks the log from the latest disks. Reads alone would break the promise that a rolled-back group refuses requests. |
| Tell the payment groups [the log position](rollback-of-unshared-writes.md) after each adjustment | The inventory group can get the decision before they get the position, and then has the only evidence. |
| Make a payment group a participant of each adjustment | Restocking would stop with the payment database, and the adjustments of earlier releases would stay uncovered. |
| Any of these | An inventory group on the rebooted disks still needs the order groups of the set that is down, and its neighbors wait for it. |

**Tests.** `rebooted_majority_waits.py` and `reboot_waits_for_inventory.py` in `e2e/testdata/knownissues`, both expected to fail.
