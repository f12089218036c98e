package recovery

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestPowerFailureBesideFullDisksNeedsNoOperator(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.ExecuteCheckouts("before", 3)
			fullMembers := s.ListMembers(sim.OrderGroup)[:fullCount]
			s.ClearFaultsAndWaitForRecovery()
			for _, n := range fullMembers {
				n.FillDisk(sim.Forever)
			}
			s.RestartNodes(true, s.Nodes...)
			s.RunFor(3 * time.Second)
			s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
			s.RestartNodes(false, fullMembers...)
			for _, n := range fullMembers { // Its last stored record still says that it is verified.
				sim.RequireEqual("whether a restart proves the full disk", n.Process.Logs[sim.OrderGroup].IsVerified, false)
			}
			s.RequireSold(4)
		})
	}
}

// Only the memory of the two full members has the last entry, so it must not be the target.
func TestLongestLogOnFullDiskBlocksRecovery(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		for _, n := range members[:2] {
			n.FillDisk(sim.Forever)
		}
		s.SplitNetwork(members[:2], members[2:], 50*time.Millisecond)
		s.Send(s.NewKeyed(schema.Cancel, "uncommitted"))
		s.RunFor(20 * time.Millisecond)
		s.RestartNodes(true, members[2:]...)
		s.RunFor(10 * time.Second)
		sim.RequireEqual("whether a rebooted member is recovering", slices.ContainsFunc(members[2:], (*sim.Node).IsRecovering), false)
		s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
	})
}
