package resize

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func awaitCancellation(s *sim.Scenario, expectedCause string) {
	s.RunUntil("the end of the resize", func() bool { return !s.IsResizing() })
	if cause := s.Layout.FindCancelCause(); !strings.Contains(cause, expectedCause) {
		sim.Failf("the resize has ended with the cancel cause %q, expected %q", cause, expectedCause)
	}
}

func stopMembers(s *sim.Scenario, group layout.GroupID, count int) {
	for _, member := range s.ListMembers(group)[:count] {
		member.StopProcess(true)
	}
}

func TestResizeIsCancelledWhenItsTargetHasNoQuorum(t *testing.T) {
	for _, source := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.ExecuteCheckouts("before", 2)
				stopMembers(s, s.StartMove(source), layout.QuorumSize)
				s.CommitSetting("dead_node_timeout", "10s")
				s.RunFor(30 * time.Second)
				s.ExecuteCheckouts("during", 2)
				sim.RequireEqual("whether the resize runs before its timeout", s.IsResizing(), true)
				awaitCancellation(s, "has not copied for 40s")
				s.ExecuteCheckouts("after", 2)
				s.RequireSold(6)
				s.StartMove(source)
				s.FinishResize()
				sim.RequireEqual("the state of the source after a second resize", s.Layout.Groups[source].State, layout.RetiredGroup)
				s.RequireSold(6)
				s.CheckGuarantees()
			})
		})
	}
}

func TestResizeIsCancelledAfterRepeatedCutoverTimeouts(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.StartMove(sim.InventoryGroup)
		s.Network.Intercept = func(m message.Message) bool {
			return sim.HasType(m, message.Reshard) && s.GetPhase(sim.InventoryGroup) == reshard.Frozen
		}
		s.RunFor(50 * time.Second)
		awaitCancellation(s, "16 cutovers")
		s.ExecuteCheckouts("after", 2)
		s.RequireSold(2)
	})
}

// Were it published earlier, a source on old disks could finish the cutover into groups that other nodes have deleted.
func TestCancellationWaitsForItsWitness(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.StartMove(sim.PaymentGroup)
		s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.StreamReply) }
		awaitPhase(s, sim.PaymentGroup, reshard.Frozen)
		s.CancelResize()
		awaitPhase(s, sim.PaymentGroup, reshard.Committed)
		s.RunFor(3 * time.Second)
		sim.RequireEqual("whether the resize runs until the witness", s.IsResizing(), true)
		s.Network.Intercept = nil
		awaitCancellation(s, "requested")
		s.ExecuteCheckouts("after", 2)
		s.RequireSold(2)
	})
}

func TestRetiredGroupIsDeletedAfterItsMachinesAreGone(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.StartMove(sim.PaymentGroup)
		s.FinishResize()
		stopMembers(s, sim.PaymentGroup, layout.ReplicaCount)
		s.RunFor(10 * time.Second)
		s.CommitSetting("retired_group_retention", "1s")
		s.AwaitDeletion()
	})
}
