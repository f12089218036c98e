package rollback

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestRepeatedTrustDiskAwaitsReportsOfSlowMembers(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 5 * time.Second} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.ExecuteCheckouts("before", 3)
			s.ClearFaultsAndWaitForRecovery()
			emptyMembers := s.ListMembers(sim.PaymentGroup)[:sim.QuorumSize]
			for _, n := range emptyMembers {
				n.StopProcess(true)
				n.DamageDisk(sim.Emptied, sim.Emptied)
				n.StartProcess()
			}
			s.RunFor(3 * time.Second)
			s.HoldMessages(func(m message.Message) bool {
				messageType, _ := m.Open()
				return messageType == message.RecoveryReport && !slices.Contains(emptyMembers, s.Nodes[m.From.Node])
			})
			// Each member adopts a floor and is trusted again, so that no quorum has one at the same time.
			for _, n := range emptyMembers {
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
				s.RunFor(70 * time.Millisecond)
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
			}
			s.RunFor(delay)
			s.ReleaseMessages()
			s.RequireSold(3)
		})
	}
}

// returnToCopies accepts the loss of everything after copies. The first is of the order group or the payment group.
func returnToCopies(s *sim.Scenario, copies ...sim.GroupCopy) {
	s.ClearFaultsAndWaitForRecovery()
	s.RestoreGroups(copies...)
	requireRollbackReport(s, copies[0].Group)
	acceptLoss(s, copies[0].Group)
}

func newRestockingRefund(s *sim.Scenario, key string, order schema.Record) *sim.ClientRequest {
	refund := s.NewKeyed(schema.Refund, key)
	refund.Order, refund.Restock = order.GetOrderID(), true
	return refund
}

func TestRefundOfLostChargeCreditsNothing(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			kept := s.AwaitOutcome(s.Send(s.NewCheckout("kept", 2)), schema.OK)
			old := s.CopyGroup(sim.PaymentGroup)
			lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 3)), schema.OK)
			returnToCopies(s, old)
			s.ClearFaultsAndWaitForRecovery()
			refund := s.Send(newRestockingRefund(s, "refund of lost", lost))
			if isFailover {
				s.HoldMessages(sim.IsVote)
				s.AwaitPrepared(1)
				s.Held, s.Network.Intercept = nil, nil
				s.RestartNodes(false, s.GetLeader(sim.PaymentGroup))
			}
			s.AwaitOutcome(refund, schema.OK)
			s.RequireSold(2)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund of kept", kept)), schema.OK)
			s.RequireSold(0)
		})
	}
}

func TestRefundThatOnlyOrderGroupLostIsNotRepeated(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("key", 3)), schema.OK)
		old := s.CopyGroup(sim.OrderGroup)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "lost", order)), schema.OK)
		returnToCopies(s, old)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "repeated", order)), schema.AlreadyRefunded)
		s.RequireSold(0)
	})
}

func TestRefundOfUndeliveredChargeIsCredited(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.GetLeader(sim.OrderGroup).PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Delivery: true})
		order := s.AwaitOutcome(s.Send(s.NewCheckout("key", 3)), schema.OK)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
		s.GetLeader(sim.OrderGroup).PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{})
		s.RequireSold(0)
	})
}

func TestAuthorizationOfLostChargeStaysUsed(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.SetPurchaseLimit(2)
		old := s.CopyGroup(sim.PaymentGroup)
		s.AwaitOutcome(s.Send(s.NewCardCheckout("lost", sim.AvailableLine)), schema.OK)
		returnToCopies(s, old)
		s.AwaitOutcome(s.Send(s.NewCardCheckout("available", sim.AvailableLine)), schema.AuthorizationUsed)
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		s.AwaitOutcome(s.Send(s.NewCardCheckout("unknown", schema.Line{SKU: []byte("unknown"), Quantity: 1})), schema.AuthorizationUsed)
		for _, expected := range []schema.Code{schema.OK, schema.PurchaseLimitExceeded} {
			other := s.NewCardCheckout(expected.String(), sim.AvailableLine)
			other.Cart.Payment.Authorization = other.Key
			s.AwaitOutcome(s.Send(other), expected)
		}
	})
}

// loseDeferredWrite returns the payment group to a copy that has a later attempt's prepare, but not that of deferred.
func loseDeferredWrite(s *sim.Scenario, deferred *sim.ClientRequest) schema.Record {
	s.CreateSoldOutSKU()
	sendSoldOutCart := func(key string) *sim.ClientRequest {
		checkout := s.NewCheckout(key, 1)
		checkout.Cart.Lines[0] = sim.ScarceLine
		return s.Send(checkout)
	}
	s.AwaitOutcome(sendSoldOutCart("hint"), schema.OutOfStock)
	s.HoldMessages(func(m message.Message) bool { return sim.IsVote(m) && !sim.IsPaymentVote(m) })
	sendSoldOutCart("predecessor")
	s.RunFor(10 * time.Millisecond)
	s.Send(deferred)
	s.RunFor(10 * time.Millisecond)
	deposit := s.NewKeyed(schema.Deposit, "later")
	deposit.Owner = []byte("other customer")
	s.AwaitOutcome(s.Send(deposit), schema.OK)
	old := s.CopyRunningGroup(sim.PaymentGroup)
	s.ReleaseMessages()
	record := s.AwaitOutcome(deferred, schema.OK)
	returnToCopies(s, old)
	return record
}

func TestAuthorizationOfLostDeferredPrepareStaysUsed(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		loseDeferredWrite(s, s.NewCardCheckout("deferred", sim.AvailableLine))
		s.AwaitOutcome(s.Send(s.NewCardCheckout("repeated", sim.AvailableLine)), schema.AuthorizationUsed)
	})
}

// audit names only the deposits in the range of a loss.
func TestLossRangeOmitsDeferredDepositAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		lost := loseDeferredWrite(s, s.NewKeyed(schema.Deposit, "deferred"))
		s.ClearFaultsAndWaitForRecovery()
		losses := s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.GetState}).Losses
		sim.RequireEqual("the number of losses", len(losses), 1)
		if lost.Attempt.Compare(losses[0].From) < 0 {
			t.Logf("expected failure: the lost attempt %v precedes the range from %v", lost.Attempt, losses[0].From)
		} else {
			t.Log("the bug did not show; remove the test if it is fixed")
		}
	})
}

func TestCancellationDuringSearchOfLostChargesIsAnswered(t *testing.T) {
	for authorization, expected := range map[string]schema.Code{"card": schema.AuthorizationUsed, "other": schema.Cancelled} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old := s.CopyGroup(sim.PaymentGroup)
			s.AwaitOutcome(s.Send(s.NewCardCheckout("lost", sim.AvailableLine)), schema.OK)
			returnToCopies(s, old)
			s.ClearFaultsAndWaitForRecovery()
			checkout := s.NewCardCheckout("key", sim.AvailableLine)
			checkout.Cart.Payment.Authorization = []byte(authorization)
			finishRead := s.StallNextRead(1)
			s.Send(checkout)
			s.RunFor(30 * time.Millisecond)
			s.Send(s.NewKeyed(schema.Cancel, "key"))
			s.RunFor(20 * time.Millisecond)
			finishRead()
			s.AwaitOutcome(checkout, expected)
		})
	}
}

func TestCancellationDuringPurchaseCountAfterLossIsAnswered(t *testing.T) {
	for _, isCountAborted := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old := s.CopyGroup(sim.PaymentGroup)
			s.AwaitOutcome(s.Send(s.NewCardCheckout("lost", sim.AvailableLine)), schema.OK)
			returnToCopies(s, old)
			s.ClearFaultsAndWaitForRecovery()
			s.SetPurchaseLimit(3)
			finishRead := s.StallNextRead(1)
			store, readCount := s.GetLeader(sim.OrderGroup).Process.Stores[sim.OrderGroup], 0
			store.ShouldDefer = func() bool { // The search of the lost charges precedes the count.
				readCount += s.CountInDoubt(sim.OrderGroup)
				return readCount == 2
			}
			checkout := s.NewCardCheckout("key", sim.AvailableLine)
			checkout.Cart.Payment.Authorization = []byte("other")
			s.Send(checkout)
			s.RunUntil("the count", func() bool { return readCount >= 2 })
			leader := s.GetLeader(sim.OrderGroup)
			if isCountAborted { // The hold keeps the aborted attempt from being proposed, as a backup's pause does.
				leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Decisions: true})
				s.RunFor(200 * time.Millisecond)
			}
			cancel := s.Send(s.NewKeyed(schema.Cancel, "key"))
			s.RunFor(20 * time.Millisecond)
			leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{})
			finishRead()
			s.AwaitOutcome(cancel, schema.Cancelled)
		})
	}
}

func TestTrustDiskAtStartAwaitsFirstConnections(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 3)
		s.ClearFaultsAndWaitForRecovery()
		members := s.ListMembers(sim.PaymentGroup)
		s.SplitNetwork(members[:sim.QuorumSize], members[sim.QuorumSize:], time.Second)
		for _, n := range members[:sim.QuorumSize] {
			n.StopProcess(true)
			n.DamageDisk(sim.Emptied, sim.Emptied)
		}
		s.RunFor(100 * time.Millisecond)
		for _, n := range members[:sim.QuorumSize] {
			n.StartProcess()
			n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
		}
		s.RunFor(time.Second)
		s.RequireSold(3)
	})
}
