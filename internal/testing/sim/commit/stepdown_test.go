package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The refund is acknowledged, and only its reservation tells the payment leader so. A step-down drops that reservation.
func TestChargeReadThatOutlivesLeadershipIsRepeated(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.CheckpointLogBytes, s.CheckpointInterval = 1<<30, time.Hour // A checkpoint would finish the read.
		s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
		s.RunFor(10 * time.Second)
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
		refund := schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte("refund"), Order: order.GetOrderID()}
		s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, refund)), schema.OK)

		leader, hasStalled := s.GetLeader(sim.PaymentGroup), false
		store := leader.Process.Stores[sim.PaymentGroup]
		store.ShouldDefer = func() bool {
			hasStalled = true
			return true
		}
		finishRead := func() { leader.PostEvent(message.GetGroupPort(sim.PaymentGroup), replication.StoreProgressed{}) }
		read := s.Send(s.NewOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetCharge, Owner: sim.CustomerName, Order: order.GetOrderID()}))
		s.RunUntil("the read of the store", func() bool {
			if hasStalled && store.IsLoading() { // This is the prefetch of the entry that confirms the read.
				hasStalled = false
				finishRead()
			}
			return hasStalled
		})
		store.ShouldDefer = nil
		s.HoldMessages(func(m message.Message) bool { return sim.ContainsOperation(m, schema.GetCharge) })
		s.SplitNetwork([]*sim.Node{leader}, s.ListOtherNodes([]*sim.Node{s.Client}), sim.Forever)
		s.RunFor(time.Second)
		finishRead()
		s.RunFor(100 * time.Millisecond)
		s.ReleaseMessages()
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{})
		sim.RequireEqual("whether the charge is refunded", sim.MustDecode(schema.DecodeCharge(s.Await(read).Body)).IsRefunded, true)
	})
}
