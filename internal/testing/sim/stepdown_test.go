package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The refund is acknowledged, and only its reservation tells the payment leader so. A step-down drops that reservation.
func TestChargeReadThatOutlivesLeadershipIsRepeated(t *testing.T) {
	runScenario(t, func(s *scenario) {
		order := s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		s.checkpointLogBytes, s.checkpointInterval = 1<<30, time.Hour // A checkpoint would finish the read.
		s.restartNodes(false, s.listMembers(paymentGroup)...)
		s.runFor(10 * time.Second)
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		refund := schema.Request{Operation: schema.Refund, Owner: customerName, Key: []byte("refund"), Order: order.GetOrderID()}
		s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, refund)), schema.OK)

		leader, hasStalled := s.getLeader(paymentGroup), false
		store := leader.process.stores[paymentGroup]
		store.ShouldDefer = func() bool {
			hasStalled = true
			return true
		}
		finishRead := func() { leader.postEvent(message.GetGroupPort(paymentGroup), replication.StoreProgressed{}) }
		read := s.send(s.newOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetCharge, Owner: customerName, Order: order.GetOrderID()}))
		s.runUntil("the read of the store", func() bool {
			if hasStalled && store.IsLoading() { // This is the prefetch of the entry that confirms the read.
				hasStalled = false
				finishRead()
			}
			return hasStalled
		})
		store.ShouldDefer = nil
		s.holdMessages(func(m message.Message) bool { return containsOperation(m, schema.GetCharge) })
		s.splitNetwork([]*node{leader}, s.listOtherNodes([]*node{s.client}), forever)
		s.runFor(time.Second)
		finishRead()
		s.runFor(100 * time.Millisecond)
		s.releaseMessages()
		s.getLeader(orderGroup).setHold(coordinator.Hold{})
		requireEqual("whether the charge is refunded", mustDecode(schema.DecodeCharge(s.await(read).Body)).IsRefunded, true)
	})
}
