package commit

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestDelayedResponsesConfirmNoReadOnDeposedLeader(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			leader := s.GetLeader(group)
			s.HoldMessages(func(m message.Message) bool {
				return m.To.Node == leader.ID && (sim.IsRaftMessage(m, group, pb.MsgAppResp) || sim.IsRaftMessage(m, group, pb.MsgHeartbeatResp))
			})
			earlierRead, laterRead := s.NewRead(group), s.NewRead(group)
			s.SendCall(earlierRead, leader)
			s.RunFor(60 * time.Millisecond)
			s.SplitNetwork([]*sim.Node{leader}, s.Nodes, sim.Forever)
			s.FreezeLeader(group)
			s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
			s.SendCall(laterRead, leader)
			s.RunFor(10 * time.Millisecond)
			leader.BlockActors(0)
			s.Held = append(s.Held, s.Held...)
			s.ReleaseMessages()
			s.RunFor(time.Second)
			sim.RequireEqual("whether the read from before the pause is answered", earlierRead.Answer != nil, true)
			sim.RequireEqual("the deposed leader's answer to the later read", laterRead.Answer, nil)
		})
	}
}

// A balance with the checkout and without the later deposit fixes their order, which the keys must then show too.
func TestCustomerCommitsInPrepareOrder(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(sim.IsInventoryVote)
		for _, r := range []*sim.ClientRequest{s.NewCheckout("checkout", 1), s.NewRead(sim.PaymentGroup), s.NewKeyed(schema.Deposit, "deposit"), s.NewKeyed(schema.GetOutcome, "checkout")} {
			s.Send(r)
			s.RunFor(20 * time.Millisecond)
		}
		s.ReleaseMessages()
	})
}

// A sold-out hint delays the first attempt's payment prepare. A list of charges waits for two attempts while a new
// coordinator delivers all three decisions.
func TestRecoveryDeliversCustomerCommitsInOrder(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		first := startStagedCheckout(s)
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
		second := s.Send(s.NewCheckout("second", 1))
		s.RunFor(10 * time.Millisecond)
		sim.RequireEqual("the code of the first key", s.Execute(s.NewKeyed(schema.GetOutcome, "staged")).Code, schema.NotFound)
		s.ReleaseMessages()
		s.AwaitOutcome(first, schema.OK)
		s.AwaitOutcome(second, schema.OK)
		s.History.Gateways = []*sim.Node{s.Client}
		charges := s.NewOwnedRequest(layout.Payment, schema.Request{Operation: schema.ListCharges, Owner: sim.CustomerName, Limit: schema.MaxPageSize})
		s.RecordListing(charges, func() {})
		s.RunFor(10 * time.Millisecond)
		s.AwaitOutcome(s.Send(s.NewCheckout("third", 1)), schema.OK)
		sim.RequireEqual("the answer to the list", charges.Answer, nil)
		s.GetLeader(sim.OrderGroup).StopProcess(false)
		s.Await(charges)
	})
}

// The list waits only for the first commit, so it has a gap if the third is delivered before that and the second after it.
func TestRecoveredCommitsLeaveNoGapInWaitingList(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
		s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		s.History.Gateways = []*sim.Node{s.Client}
		charges := s.NewOwnedRequest(layout.Payment, schema.Request{Operation: schema.ListCharges, Owner: sim.CustomerName, Limit: schema.MaxPageSize})
		s.RecordListing(charges, func() {})
		s.RunFor(10 * time.Millisecond)
		s.AwaitOutcome(s.Send(s.NewCheckout("second", 1)), schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("third", 1)), schema.OK)
		sim.RequireEqual("the answer to the list", charges.Answer, nil)
		s.GetLeader(sim.OrderGroup).StopProcess(false)
		s.Await(charges)
	})
}
