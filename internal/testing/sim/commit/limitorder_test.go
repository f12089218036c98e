package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The cart is queued, and over its limit, while the refund awaits a vote. The refund commits during the decline's confirmation.
func TestLimitDeclineDoesNotFollowRefundThatEndsItsCause(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		sim.NewSale(s).SetPurchaseLimit(1)
		s.AdjustStock(sim.SKUName, "remove", 1-sim.InitialStock)
		order := s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		s.RunFor(100 * time.Millisecond)
		queryCount := 0
		s.Network.Intercept = func(m message.Message) bool {
			delay := 20 * time.Millisecond
			if sim.HasType(m, message.WaitQueries) {
				queryCount, delay = queryCount+1, 80*time.Millisecond
			} else if !sim.IsVote(m) || m.From.Port != message.GetGroupPort(sim.PaymentGroup) {
				return false
			}
			s.Queue.Push(s.Now+delay, s.NewPacket(m))
			return true
		}
		refund := s.Send(s.NewOwnedRequest(layout.Order, schema.Request{
			Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte("refund"), Order: order.GetOrderID(), Restock: true,
		}))
		s.RunFor(5 * time.Millisecond)
		checkout := s.Send(s.NewCheckout("second", 1))
		s.AwaitOutcome(refund, schema.OK)
		sim.RequireEqual("whether the checkout awaits a confirmation", queryCount > 0 && checkout.Answer == nil, true)
		s.AwaitOutcome(checkout, schema.OK)
	})
}
