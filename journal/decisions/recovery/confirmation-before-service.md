# Groups served on rolled-back disks

Found by an independent tester of recovery (a model): the runbook's repair lost the writes that they had acknowledged.

**Cause.** A neighbor counted as confirmed until known otherwise, and inventory groups were left out.

**Fix.** A stored term records that all groups on the disks matched all their peers. Cost: after a reboot of a majority, order groups also wait for every inventory group.

**Tests.** `TestOrderGroupThatLostAdjustmentWaitsForInventory`, and `TestIntactGroupRefusesWritesOnDisksOfRolledBackGroup` for the neighbor.
