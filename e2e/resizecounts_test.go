package e2e

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestResizeToCurrentSizeGivesDefaultGroupsOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GroupCounts: config.GroupCounts{OrderGroups: 4, InventoryGroups: 1, PaymentGroups: 2}})
	var stepCounts [2]uint32
	for i := range stepCounts {
		c.RequireCommand(listResizeArguments(5, 5)...)
		live := getLiveConfig(c).Layout
		if stepCounts[i] = live.StepCount; len(live.ListGroups(layout.Payment)) != 4 {
			t.Fatalf("the cluster has %d payment groups, expected 4", len(live.ListGroups(layout.Payment)))
		}
	}
	if stepCounts[0] != stepCounts[1] {
		t.Errorf("the repeated command has raised the step count from %d to %d", stepCounts[0], stepCounts[1])
	}
}
