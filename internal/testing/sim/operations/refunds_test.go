package operations

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// newRefund returns a refund of all that remains if amount is 0.
func newRefund(s *sim.Scenario, order schema.Record, key string, amount, quantity int64) *sim.ClientRequest {
	request := schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte(key), Order: order.GetOrderID(), Restock: true}
	if amount > 0 {
		request.Refunded = &schema.RefundedPart{IsRequested: true, Amount: amount}
	}
	if quantity > 0 {
		request.Refunded.Lines = []schema.Line{{SKU: sim.SKUName, Quantity: quantity}}
	}
	return s.NewOwnedRequest(layout.Order, request)
}

func TestConcurrentPartialRefundsNeverExceedTheirOrder(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 10)), schema.OK)
		var refunds []*sim.ClientRequest
		for i := range 6 {
			refunds = append(refunds, s.Send(newRefund(s, order, fmt.Sprint("part-", i), 1, 3)))
		}
		s.Await(refunds[0])
		s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
		codeCounts := map[schema.Code]int{}
		for _, refund := range refunds {
			codeCounts[sim.MustDecode(schema.DecodeRecord(s.Await(refund).Body)).Code]++
		}
		sim.RequireEqual("the outcomes", fmt.Sprint(codeCounts), "map[ok:3 refund_exceeds_order:3]")
		s.AwaitOutcome(s.Send(newRefund(s, order, "remainder", 0, 0)), schema.OK)
		s.AwaitOutcome(s.Send(newRefund(s, order, "late", 1, 0)), schema.AlreadyRefunded)
		s.RequireSold(0)
	})
}

func TestRefundedUnitsCountAgainstNoLimit(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.SetPurchaseLimit(3)
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 3)), schema.OK)
		s.AwaitOutcome(s.Send(newRefund(s, order, "money", 5, 0)), schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("after money", 1)), schema.PurchaseLimitExceeded)
		s.AwaitOutcome(s.Send(newRefund(s, order, "units", 1, 2)), schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("three", 3)), schema.PurchaseLimitExceeded)
		s.AwaitOutcome(s.Send(s.NewCheckout("two", 2)), schema.OK)
	})
}

func TestRefundsThatWaitForOneOrderAreBounded(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 500)), schema.OK)
		var responses []func() schema.Response
		for i := range 300 {
			responses = append(responses, s.SubmitAt(s.Client, sim.OrderGroup, newRefund(s, order, fmt.Sprint("part-", i), 1, 0).Request))
		}
		s.AwaitOutcome(s.Send(s.NewCheckout("meanwhile", 1)), schema.OK)
		codeCounts := map[schema.Code]int{}
		for _, getResponse := range responses {
			codeCounts[getResponse().Code]++
		}
		if codeCounts[schema.Overloaded] == 0 || codeCounts[schema.OK] <= 256 || len(codeCounts) != 2 {
			sim.Failf("the responses have the codes %v, expected more than 256 outcomes, and overloaded for the others", codeCounts)
		}
	})
}
