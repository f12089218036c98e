package commit

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestSlowPurchaseCountDelaysOnlyItsCustomer(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.ExecuteCheckouts("earlier", 2)
			s.SetPurchaseLimit(3)
			finishRead := s.StallNextRead(1)
			first := s.Send(s.NewCheckout("first", 1))
			s.RunFor(100 * time.Millisecond)
			second, other := s.Send(s.NewCheckout("second", 1)), s.NewCheckout("other", 1)
			other.Owner, other.Cart.Payment = []byte("other"), schema.Payment{Authorization: []byte("card"), Amount: sim.UnitPrice}
			s.AwaitOutcome(s.Send(other), schema.OK)
			sim.RequireEqual("whether the customer has an answer", first.Answer != nil || second.Answer != nil, false)
			if isCancelled {
				s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, "first")), schema.Cancelled)
				s.AwaitOutcome(second, schema.OK)
				finishRead()
				return
			}
			finishRead()
			s.AwaitOutcome(first, schema.OK)
			s.AwaitOutcome(second, schema.PurchaseLimitExceeded)
		})
	}
}

func TestCancelDuringKeyLookupReplaysTheStoredOrder(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("key", 1)
		finishRead := s.StallNextRead(0)
		retry := s.Send(s.NewCheckout("key0", 1))
		s.RunFor(50 * time.Millisecond)
		cancel := s.Send(s.NewKeyed(schema.Cancel, "key0"))
		s.RunFor(50 * time.Millisecond)
		sim.RequireEqual("the answer during the lookup", cancel.Answer, nil)
		finishRead()
		s.AwaitOutcome(retry, schema.OK)
		s.AwaitOutcome(cancel, schema.OK)
	})
}

// The first decline caches a lower bound, and the higher limit then an exact count.
func TestCachedPurchaseCountFollowsCommitsAndRefunds(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const earlierCount = 12
		s.ExecuteCheckouts("earlier", earlierCount)
		s.SetPurchaseLimit(3)
		s.AwaitOutcome(s.Send(s.NewCheckout("low limit", 1)), schema.PurchaseLimitExceeded)
		s.SetPurchaseLimit(earlierCount + 2)
		s.AwaitOutcome(s.Send(s.NewCheckout("too many", 3)), schema.PurchaseLimitExceeded)
		for round := range 2 {
			order := s.AwaitOutcome(s.Send(s.NewCheckout(fmt.Sprint("last units", round), 2)), schema.OK)
			s.AwaitOutcome(s.Send(s.NewCheckout(fmt.Sprint("excess", round), 1)), schema.PurchaseLimitExceeded)
			refund := schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: fmt.Append(nil, "refund", round), Order: order.GetOrderID()}
			s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, refund)), schema.OK)
		}
	})
}
