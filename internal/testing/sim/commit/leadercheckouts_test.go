package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The status page sums this counter over all replicas.
func TestEachOrderCountsAtOneLeader(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		leader := s.GetLeader(sim.OrderGroup)
		leader.PostEvent(message.ReplicationPort, replication.Drain{})
		s.AwaitNewLeader(sim.OrderGroup, leader)
		s.AwaitOutcome(s.Send(s.NewCheckout("second", 1)), schema.OK)
		var count uint64
		for _, n := range s.ListMembers(sim.OrderGroup) {
			count += n.GetStatus(sim.OrderGroup).LeaderCheckouts
		}
		sim.RequireEqual("the sum of LeaderCheckouts", count, 2)
		s.RestartNodes(false, leader)
	})
}
