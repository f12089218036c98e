package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestAbandonedReadsOfRowInDoubtExpireAndBlockNoOtherRow(t *testing.T) {
	const readCount = 70_000
	runScript(t, func(s *scenario) {
		other := s.createFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		unansweredCount := 0
		s.network.intercept = func(m message.Message) bool {
			switch messageType, reader := m.Open(); messageType {
			case message.Requests:
				for range rpc.ReadRequests(m.From.Node, &reader) {
					unansweredCount++
				}
			case message.Responses:
				rpc.ReadResponseHeader(&reader)
				for range rpc.ReadResponses(&reader) {
					unansweredCount--
				}
			}
			return false
		}
		s.gatewayTimeout = 90 * time.Millisecond
		for range readCount / 500 {
			for range 500 {
				s.send(s.newRead(inventoryGroup))
			}
			read := s.send(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: other}))
			s.runFor(100 * time.Millisecond)
			requireEqual("whether the read of another SKU has an answer", read.answer != nil, true)
		}
		s.runFor(10 * time.Second)
		requireEqual("the number of reads that the leader retains", unansweredCount, 0)
	})
}
