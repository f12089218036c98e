package contention

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The refunds overlap, so the SKU would always have a pending credit unless the coordinator delayed them.
func TestSoldOutBuyersAreDeclinedDuringRestockingRefunds(t *testing.T) {
	const refundCount, refundInterval, buyersPerRefund, maxLatency = 200, 3 * time.Millisecond, 2, 300 * time.Millisecond
	sim.RunScript(t, func(s *sim.Scenario) {
		newCheckout := func(customerIndex int, key string) *sim.ClientRequest {
			cart := schema.Cart{Lines: []schema.Line{{SKU: sim.SKUName, Quantity: 1, UnitPrice: sim.UnitPrice}}}
			return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: fmt.Append(nil, customerIndex), Key: []byte(key), Cart: cart})
		}
		var accounts []schema.Row
		for i := range refundCount {
			accounts = append(accounts, schema.Row{Name: fmt.Append(nil, i), Quantity: sim.InitialBalance})
		}
		s.Execute(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: accounts}))
		var orders []schema.OrderID
		for i := range refundCount {
			record := s.AwaitOutcome(s.Send(newCheckout(i, "refunded")), schema.OK)
			orders = append(orders, record.GetOrderID())
		}
		s.AwaitOutcome(s.Send(s.NewCheckout("sell-out", sim.InitialStock-refundCount)), schema.OK)

		var highestLatency time.Duration
		var soldCount int64
		send := func(r *sim.ClientRequest) {
			sentAt := s.Now
			r.IsRequired, r.OnAnswer = true, func(c *sim.Call) {
				highestLatency = max(highestLatency, s.Now-sentAt)
				if code := sim.MustDecode(schema.DecodeRecord(c.Response.Body)).Code; code != schema.OK {
					sim.RequireEqual("the decline of "+r.String(), code, schema.OutOfStock)
				} else if r.Operation == schema.Checkout {
					soldCount++
				}
			}
			s.Send(r)
		}
		for i, order := range orders {
			send(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: accounts[i].Name, Key: []byte("refund"), Order: order, Restock: true}))
			for buyer := range buyersPerRefund {
				send(newCheckout(i, fmt.Sprint("buyer", buyer)))
			}
			s.RunFor(refundInterval)
		}
		s.RunUntil("the answers", s.History.IsAnswered)
		sim.RequireEqual("the stock", sim.DecodeRowState(s.Execute(s.NewRead(sim.InventoryGroup))).Quantity, refundCount-soldCount)
		if highestLatency > maxLatency {
			sim.Failf("slow answer: a buyer or a refund waited %v, expected at most %v", highestLatency, maxLatency)
		}
	})
}
