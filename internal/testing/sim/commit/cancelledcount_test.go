package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestCancellationOfCardCheckoutDuringPurchaseCountIsAnswered(t *testing.T) {
	for _, isCountAborted := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.AwaitOutcome(s.Send(s.NewCardCheckout("earlier", sim.AvailableLine)), schema.OK)
			s.SetPurchaseLimit(3)
			finishRead, leader := s.StallNextRead(1), s.GetLeader(sim.OrderGroup)
			checkout := s.NewCardCheckout("key", sim.AvailableLine)
			checkout.Cart.Payment.Authorization = []byte("other")
			s.Send(checkout)
			s.RunFor(30 * time.Millisecond)
			sim.RequireEqual("whether the checkout has an answer before its count", checkout.Answer != nil, false)
			if isCountAborted { // The failpoint keeps the aborted attempt from being proposed, as a backup's pause does.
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
