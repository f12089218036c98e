package declines

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Another cart's decline makes the gateway confirm the client before the vote. The client then disconnects.
func TestEarlyConfirmationStoresDeclineOnlyIfCauseHeldDuringRequest(t *testing.T) {
	for name, isOnSaleDuringRequest := range map[string]bool{"lasting cause": false, "interrupted cause": true} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				setOnSale(s, false)
				s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.NotOnSale)
				expected := schema.NotOnSale
				if isOnSaleDuringRequest {
					expected = schema.OK
					setOnSale(s, true)
				}
				s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.PrepareItem) })
				checkout := s.NewCheckout("second", 1)
				submission := s.SendCall(checkout, s.Client)
				s.RunFor(20 * time.Millisecond)
				submission.IsCancelled.Store(true)
				if isOnSaleDuringRequest {
					s.SendAndAwaitApply(newSalePatch(s, false))
				}
				s.ReleaseMessages()
				s.RunFor(50 * time.Millisecond)
				setOnSale(s, true)
				s.AwaitOutcome(s.Send(checkout), expected)
			})
		})
	}
}
