package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestDelayedResponsesConfirmNoReadOnDeposedLeader(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup, paymentGroup} {
		runScenario(t, func(s *scenario) {
			leader := s.getLeader(group)
			s.holdMessages(func(m message.Message) bool {
				return m.To.Node == leader.id && (isRaftMessage(m, group, pb.MsgAppResp) || isRaftMessage(m, group, pb.MsgHeartbeatResp))
			})
			earlierRead, laterRead := s.newRead(group), s.newRead(group)
			s.sendCall(earlierRead, leader)
			s.runFor(60 * time.Millisecond)
			s.splitNetwork([]*node{leader}, s.nodes, forever)
			s.freezeLeader(group)
			s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
			s.sendCall(laterRead, leader)
			s.runFor(10 * time.Millisecond)
			leader.blockActors(0)
			s.held = append(s.held, s.held...)
			s.releaseMessages()
			s.runFor(time.Second)
			requireEqual("whether the read from before the pause is answered", earlierRead.answer != nil, true)
			requireEqual("the deposed leader's answer to the later read", laterRead.answer, nil)
		})
	}
}

func isInventoryVote(m message.Message) bool {
	return isVote(m) && m.From.Port == message.GetGroupPort(inventoryGroup)
}

// A balance with the checkout and without the later deposit fixes their order, which the keys must then show too.
func TestCustomerCommitsInPrepareOrder(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(isInventoryVote)
		for _, r := range []*request{s.newCheckout("checkout", 1), s.newRead(paymentGroup), s.newKeyed(schema.Deposit, "deposit"), s.newKeyed(schema.GetOutcome, "checkout")} {
			s.send(r)
			s.runFor(20 * time.Millisecond)
		}
		s.releaseMessages()
	})
}

// A sold-out hint delays the first attempt's payment prepare. A list of charges waits for two attempts while a new
// coordinator delivers all three decisions.
func TestRecoveryDeliversCustomerCommitsInOrder(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first := s.startStagedCheckout()
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		second := s.send(s.newCheckout("second", 1))
		s.runFor(10 * time.Millisecond)
		requireEqual("the code of the first key", s.execute(s.newKeyed(schema.GetOutcome, "staged")).Code, schema.NotFound)
		s.releaseMessages()
		s.awaitOutcome(first, schema.OK)
		s.awaitOutcome(second, schema.OK)
		s.history.gateways = []*node{s.client}
		charges := s.newOwnedRequest(layout.Payment, schema.Request{Operation: schema.ListCharges, Owner: customerName, Limit: schema.MaxPageSize})
		s.recordListing(charges, func() {})
		s.runFor(10 * time.Millisecond)
		s.awaitOutcome(s.send(s.newCheckout("third", 1)), schema.OK)
		requireEqual("the answer to the list", charges.answer, nil)
		s.getLeader(orderGroup).stopProcess(false)
		s.await(charges)
	})
}

// The list waits only for the first commit, so it has a gap if the third is delivered before that and the second after it.
func TestRecoveredCommitsLeaveNoGapInWaitingList(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		s.awaitOutcome(s.send(s.newCheckout("first", 1)), schema.OK)
		s.history.gateways = []*node{s.client}
		charges := s.newOwnedRequest(layout.Payment, schema.Request{Operation: schema.ListCharges, Owner: customerName, Limit: schema.MaxPageSize})
		s.recordListing(charges, func() {})
		s.runFor(10 * time.Millisecond)
		s.awaitOutcome(s.send(s.newCheckout("second", 1)), schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("third", 1)), schema.OK)
		requireEqual("the answer to the list", charges.answer, nil)
		s.getLeader(orderGroup).stopProcess(false)
		s.await(charges)
	})
}
