package main

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
)

func TestDevAdaptsOnlyDefaultGroupCountsToMachine(t *testing.T) {
	for _, test := range []struct {
		command   devCommand
		coreCount int
		expected  config.GroupCounts
	}{
		{devCommand{OrderNodes: 5, PaymentNodes: 5}, 32, config.GroupCounts{OrderGroups: 6, InventoryGroups: 2, PaymentGroups: 3}},
		{devCommand{OrderNodes: 5, PaymentNodes: 5}, 16, config.GroupCounts{}},
		{devCommand{OrderNodes: 10, PaymentNodes: 5}, 32, config.GroupCounts{}},
		{devCommand{OrderNodes: 5, PaymentNodes: 5, InventoryGroups: 3}, 32, config.GroupCounts{InventoryGroups: 3}},
	} {
		if actual := test.command.selectGroupCounts(test.coreCount); actual != test.expected {
			t.Errorf("%+v on %d cores has the groups %+v, expected %+v", test.command, test.coreCount, actual, test.expected)
		}
	}
}
