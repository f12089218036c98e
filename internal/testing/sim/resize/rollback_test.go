package resize

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func awaitPhase(s *sim.Scenario, group layout.GroupID, phase reshard.Phase) {
	s.RunUntil(fmt.Sprint("the phase ", phase, " of group ", group), func() bool { return s.GetPhase(group) == phase })
}

func requireRefusal(s *sim.Scenario, requests ...*sim.ClientRequest) {
	for _, r := range requests {
		s.Send(r)
	}
	s.RunFor(6 * time.Second)
	for _, r := range requests {
		sim.RequireEqual("the answer to "+r.String(), r.Answer, nil)
	}
}

func TestRollbackOfUnwitnessedCommitRepeatsTheCutover(t *testing.T) {
	for _, source := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.ExecuteCheckouts("before", 2)
				s.StartMove(source)
				awaitPhase(s, source, reshard.Frozen)
				s.HoldMessages(func(m message.Message) bool { return sim.HasType(m, message.Reshard) })
				s.RunFor(50 * time.Millisecond) // The freeze gets its witness.
				frozen := s.CopyRunningGroup(source)
				s.ReleaseMessages()
				s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.StreamReply) }
				s.RunUntil("the commit", func() bool { return s.GetPhase(source) >= reshard.Committed })
				s.RunFor(3 * time.Second)
				sim.RequireEqual("whether the source has retired before its commit was witnessed", s.GetPhase(source) != reshard.Committed, false)
				s.RestoreGroups(frozen)
				s.Network.Intercept = nil
				s.ExecuteCheckouts("after", 2)
				s.FinishResize()
				s.RequireSold(4)
				s.CheckGuarantees()
			})
		})
	}
}

// One gateway receives only the source's messages, so it has missed the cutover.
func TestRolledBackSourceServesNothing(t *testing.T) {
	for _, source := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
		for _, phase := range []reshard.Phase{reshard.Serving, reshard.Frozen, reshard.Committed} {
			t.Run(fmt.Sprint("group ", source, " in phase ", phase), func(t *testing.T) {
				sim.RunResizeScript(t, func(s *sim.Scenario) {
					s.ExecuteCheckouts("before", 2)
					staleRead, staleClient := s.NewRead(source), s.Client
					s.StartMove(source)
					s.Network.Intercept = func(m message.Message) bool {
						return m.To.Node == staleClient.ID && m.From.Port != message.GetGroupPort(source)
					}
					awaitPhase(s, source, phase)
					old := s.CopyRunningGroup(source)
					s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
					s.Client = s.ListMembers(sim.OrderGroup)[0]
					s.ExecuteCheckouts("after", 2)
					s.HasSeveralHistories = true
					s.RestoreGroups(old)
					s.SendCall(staleRead, staleClient)
					s.RunFor(6 * time.Second)
					sim.RequireEqual("the answer of the source", staleRead.Answer, nil)
					s.ExecuteCheckouts("last", 2)
					sim.RequireEqual("the stock", sim.DecodeRowState(s.Execute(s.NewRead(sim.InventoryGroup))).Quantity, sim.InitialStock-6)
					sim.RequireEqual("the balance", sim.DecodeRowState(s.Execute(s.NewRead(sim.PaymentGroup))).Quantity, sim.InitialBalance-6*sim.UnitPrice)
				})
			})
		}
	}
}

func TestRolledBackTargetRefusesUntilItsLatestDisksReturn(t *testing.T) {
	for _, source := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		for _, phase := range []reshard.Phase{reshard.Frozen, reshard.Committed, reshard.Retired} {
			t.Run(fmt.Sprint("group ", source, " in phase ", phase), func(t *testing.T) {
				sim.RunResizeScript(t, func(s *sim.Scenario) {
					s.ExecuteCheckouts("before", 2)
					target := s.StartMove(source)
					awaitPhase(s, source, phase)
					old := s.CopyRunningGroup(target)
					s.FinishResize()
					s.ExecuteCheckouts("after", 2)
					latest := s.CopyRunningGroup(target)
					s.HasSeveralHistories = true
					s.RestoreGroups(old)
					requireRefusal(s, s.NewRead(source), s.NewCheckout("refused", 1))
					s.RestoreGroups(latest)
					s.RunFor(3 * time.Second)
					s.AwaitOutcome(s.Send(s.NewCheckout("refused", 1)), schema.OK)
					s.RequireSold(5)
				})
			})
		}
	}
}

// A target has no traffic from its source's lifetime, so only the positions that it has inherited can reveal this.
func TestTargetDetectsRollbackOfPeerToBeforeTheCutover(t *testing.T) {
	for _, groups := range [][2]layout.GroupID{{sim.OrderGroup, sim.PaymentGroup}, {sim.PaymentGroup, sim.OrderGroup}} {
		source, peer := groups[0], groups[1]
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				old := s.CopyRunningGroup(peer)
				s.ExecuteCheckouts("lost", 2)
				s.StartMove(source)
				awaitPhase(s, source, reshard.Retired)
				s.HasSeveralHistories = true
				s.RestoreGroups(old)
				s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
				requireRefusal(s, s.NewRead(peer), s.NewCheckout("lost0", 1))
			})
		})
	}
}

// The three later disks are the only evidence of the lost checkouts, so the refusal must outlast them.
func TestRollbackThatLaterQuorumHasShownOutlastsItsDisks(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.FinalizeUpgrade()
		s.ExecuteCheckouts("before", 2)
		s.ClearFaultsAndWaitForRecovery()
		copies := map[*sim.Node]sim.DiskImage{}
		for _, n := range s.Nodes {
			copies[n] = n.Disk.Clone()
		}
		returnToCopies := func(nodes []*sim.Node) {
			for _, n := range nodes {
				n.StopProcess(true)
			}
			for _, n := range nodes {
				n.Disk.DiskImage = copies[n].Clone()
				n.StartProcess()
			}
			s.RunFor(10 * time.Second)
		}
		s.StartMove(sim.PaymentGroup)
		s.FinishResize()
		s.ExecuteCheckouts("lost", 2)
		s.HasSeveralHistories = true
		later := s.ListMembers(sim.PaymentGroup)[:layout.QuorumSize]
		returnToCopies(s.ListOtherNodes(later))
		requireRefusal(s, s.NewCheckout("lost0", 1))
		returnToCopies(s.ListMembers(sim.PaymentGroup))
		requireRefusal(s, s.NewCheckout("lost1", 1))
	})
}
