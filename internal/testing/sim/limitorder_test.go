package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The cart is queued, and over its limit, while the refund awaits a vote. The refund commits during the decline's confirmation.
func TestLimitDeclineDoesNotFollowRefundThatEndsItsCause(t *testing.T) {
	runScript(t, func(s *scenario) {
		newSale(s).setPurchaseLimit(1)
		s.adjustStock(skuName, "remove", 1-initialStock)
		order := s.awaitOutcome(s.send(s.newCheckout("first", 1)), schema.OK)
		s.runFor(100 * time.Millisecond)
		queryCount := 0
		s.network.intercept = func(m message.Message) bool {
			delay := 20 * time.Millisecond
			if hasType(m, message.WaitQueries) {
				queryCount, delay = queryCount+1, 80*time.Millisecond
			} else if !isVote(m) || m.From.Port != message.GetGroupPort(paymentGroup) {
				return false
			}
			s.queue.push(s.now+delay, &packet{s.nodes[m.To.Node], m, s.now})
			return true
		}
		refund := s.send(s.newOwnedRequest(layout.Order, schema.Request{
			Operation: schema.Refund, Owner: customerName, Key: []byte("refund"), Order: order.GetOrderID(), Restock: true,
		}))
		s.runFor(5 * time.Millisecond)
		checkout := s.send(s.newCheckout("second", 1))
		s.awaitOutcome(refund, schema.OK)
		requireEqual("whether the checkout awaits a confirmation", queryCount > 0 && checkout.answer == nil, true)
		s.awaitOutcome(checkout, schema.OK)
	})
}
