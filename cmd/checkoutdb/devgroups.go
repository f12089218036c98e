package main

import (
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// largeMachineCoreCount is the size from which the default four order groups and one inventory group fill their threads
// before the nodes fill the machine (journal/decisions/topology/group-counts.md).
const largeMachineCoreCount = 24

// selectGroupCounts returns the counts of the flags. Unlike init, dev knows the machine, and adapts the defaults to it.
func (c *devCommand) selectGroupCounts(coreCount int) config.GroupCounts {
	counts := config.GroupCounts{OrderGroups: c.OrderGroups, InventoryGroups: c.InventoryGroups, PaymentGroups: c.PaymentGroups}
	if counts == (config.GroupCounts{}) && c.OrderNodes == layout.ReplicaCount && c.PaymentNodes == layout.ReplicaCount && coreCount >= largeMachineCoreCount {
		return config.GroupCounts{OrderGroups: 6, InventoryGroups: 2, PaymentGroups: 3}
	}
	return counts
}
