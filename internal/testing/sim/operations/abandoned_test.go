package operations

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// abandonDuringOutage sends r while group gets no batch. It returns after the last copy of r has expired, with the outage continuing.
func abandonDuringOutage(s *sim.Scenario, group layout.GroupID, r *sim.ClientRequest) {
	s.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, group) }
	s.Send(s.NewCheckout("unanswered", 1))
	s.RunFor(sim.AttemptTimeout / 2)
	timeout := s.GatewayTimeout
	s.GatewayTimeout = 200 * time.Millisecond
	s.Send(r)
	s.GatewayTimeout = timeout
	s.RunFor(300 * time.Millisecond)
}

func requireAnswerWithin(s *sim.Scenario, r *sim.ClientRequest, timeout time.Duration) {
	s.Send(r)
	s.RunFor(timeout)
	sim.RequireEqual("whether "+r.String()+" has an answer", r.Answer != nil, true)
	s.AwaitOutcome(r, schema.OK)
}

func TestAbandonedCheckoutDoesNotLockItsHold(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 600))
		abandonDuringOutage(s, sim.PaymentGroup, s.NewHoldCheckout("abandoned", hold))
		s.Network.Intercept = nil
		requireAnswerWithin(s, s.NewHoldCheckout("timely", hold), 700*time.Millisecond)
	})
}

func TestAbandonedReleaseDoesNotLockItsHoldDuringOutage(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 600))
		abandonDuringOutage(s, sim.InventoryGroup, s.NewRelease(hold))
		requireAnswerWithin(s, s.NewHoldCheckout("timely", hold), 700*time.Millisecond)
		s.Network.Intercept = nil
	})
}

func TestAbandonedCheckoutDoesNotLockItsKey(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		abandonDuringOutage(s, sim.PaymentGroup, s.NewCheckout("key", 1))
		s.Network.Intercept = nil
		requireAnswerWithin(s, s.NewCheckout("key", 2), 700*time.Millisecond)
	})
}

func TestAbandonedReleaseCausesNoLaterWriteOff(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 5, 6))
		s.AdjustStock(sim.SKUName, "fill", schema.MaxAmount-sim.InitialStock+5)
		s.HoldMessages(sim.IsVote)
		timeout := s.GatewayTimeout
		s.GatewayTimeout = 30 * time.Millisecond
		s.Send(s.NewRelease(hold))
		s.GatewayTimeout = timeout
		s.RunFor(100 * time.Millisecond)
		s.ReleaseMessages()
		s.RunFor(100 * time.Millisecond)
		s.AdjustStock(sim.SKUName, "lower", 10-schema.MaxAmount)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.RunFor(7 * time.Second)
		s.RequireHoldStatus(hold, schema.HoldExpired)
		s.RequireStock(15)
	})
}

func TestHoldOfManyFullSKUsExpiresOnTime(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		request := s.NewHold("hold", 1, 2)
		for i := range 12 {
			sku := s.CreateFreeSKU(fmt.Append(nil, "full-", i), 1, schema.NoPurchaseLimit)
			request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: sku, Quantity: 1})
		}
		hold := s.AwaitHold(request)
		heldAt := s.Now
		for _, line := range hold.Lines[1:] {
			s.AdjustStock(line.SKU, "fill", schema.MaxAmount)
		}
		s.RunFor(heldAt + 3*time.Second - s.Now)
		s.RequireHoldStatus(hold, schema.HoldExpired)
		s.RequireStock(sim.InitialStock)
	})
}

// The customer has 100 holds only after the client of the next one has disconnected.
func TestHoldLimitIsNotStoredAfterDisconnect(t *testing.T) {
	const otherInventoryGroup = sim.InventoryGroup + 1
	for name, delayLastHold := range map[string]func(s *sim.Scenario){
		"late vote": func(s *sim.Scenario) {
			s.HoldMessages(func(m message.Message) bool { return sim.IsBatchFor(m, otherInventoryGroup) })
		},
		"late commit": func(s *sim.Scenario) {
			for _, n := range s.ListMembers(sim.OrderGroup) {
				n.BlockActors(100*time.Millisecond, message.LogPort)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptOnGroups(t, 3, [3]int{1, 2, 1}, func(s *sim.Scenario) {
				limited := s.CreateFreeSKU(s.FindName("limited", sim.InventoryGroup), sim.InitialStock, sim.InitialStock)
				other := s.CreateFreeSKU(s.FindName("other", otherInventoryGroup), sim.InitialStock, schema.NoPurchaseLimit)
				newHold := func(key string, sku []byte) *sim.ClientRequest {
					r := s.NewHold(key, 1, 600)
					r.Cart.Lines[0] = schema.Line{SKU: sku, Quantity: 1}
					return r
				}
				var first schema.HoldView
				for i := range schema.MaxActiveHoldCount - 1 {
					first = s.AwaitHold(newHold(fmt.Sprint(i), other))
				}
				delayLastHold(s)
				last, abandoned := s.Send(newHold("last", other)), newHold("abandoned", limited)
				s.RunFor(10 * time.Millisecond)
				submission := s.SendCall(abandoned, s.Client)
				s.RunFor(30 * time.Millisecond)
				submission.IsCancelled.Store(true)
				sim.RequireEqual("whether the last hold has an answer", last.Answer != nil, false)
				s.ReleaseMessages()
				s.AwaitOutcome(last, schema.OK)
				s.RunFor(200 * time.Millisecond)
				s.AwaitOutcome(s.Send(s.NewRelease(first)), schema.OK)
				s.AwaitOutcome(s.Send(abandoned), schema.OK)
			})
		})
	}
}

func TestParkedCheckoutDoesNotDelayExpiryOfItsHold(t *testing.T) {
	const failedPaymentGroup = 3
	sim.RunScriptOnGroups(t, 1, [3]int{1, 1, 2}, func(s *sim.Scenario) {
		hold := s.NewHold("hold", 1, 3)
		hold.Owner = s.FindName("customer", failedPaymentGroup)
		view := s.AwaitHold(s.NewOwnedRequest(layout.Order, hold.Request))
		s.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, failedPaymentGroup) }
		s.RunFor(1500 * time.Millisecond)
		checkout := s.Send(s.NewHoldCheckout("parked", view))
		s.RunFor(2 * time.Second)
		s.RequireHoldStatus(view, schema.HoldExpired)
		s.Network.Intercept = nil
		s.AwaitOutcome(checkout, schema.HoldNotActive)
	})
}
