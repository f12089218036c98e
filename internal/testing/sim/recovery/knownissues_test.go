package recovery

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// These seeds of TestSeedRange have shown waits that were known issues. A seed replays its faults only on one commit, so
// package replication has a test of each cause.

func requireProgress(t *testing.T, seed uint64) {
	if err := sim.Run(seed, sim.GetTraceWriter()).Err; err != nil {
		t.Fatalf("seed %d failed: %v", seed, err)
	}
}

func TestLostTargetAfterDiskStallDelaysRecovery(t *testing.T) { requireProgress(t, 1110003980) }

func TestThreeLostStoresWaitForUnknownCommit(t *testing.T) { requireProgress(t, 1110020737) }

// One order group applies nothing, as while it waits for a lost row. The control restarts the processes without a reboot.
func TestBlockedGroupStopsRebootedSetAsExpected(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 1, [3]int{2, 1, 1}, func(s *sim.Scenario) {
			const blockDuration = 30 * time.Second
			groups := s.Layout.ListGroups(layout.Order)
			blocked, customer := groups[0].ID, s.FindName("customer", groups[1].ID)
			sku := s.CreateFreeSKU([]byte("free"), 10, 10)
			s.AwaitOutcome(s.Send(s.NewCart(customer, sku)), schema.OK)
			members := s.ListMembers(blocked)
			s.RestartNodes(isReboot, members...)
			for _, n := range members {
				n.BlockActors(blockDuration, message.GetGroupPort(blocked))
			}
			checkout := s.NewCart(customer, sku)
			s.SendUntilAnswered(checkout)
			s.RunFor(blockDuration - time.Second)
			if isReboot {
				knownissue.ExpectFailure(t, knownissue.Deterministic, checkout.Answer == nil, "the intact group has not answered a checkout")
				sim.RequireEqual("whether the intact group is unconfirmed", slices.ContainsFunc(members, func(n *sim.Node) bool {
					return slices.ContainsFunc(n.GetStatus(groups[1].ID).Problems, func(p control.Problem) bool { return p.Kind == control.UnconfirmedProblem })
				}), true)
			} else {
				sim.RequireEqual("whether the intact group has answered", checkout.Answer != nil, true)
			}
			s.AwaitOutcome(checkout, schema.OK)
		})
	}
}
