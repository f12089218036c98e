package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The refunds overlap, so the SKU would always have a pending credit unless the coordinator delayed them.
func TestSoldOutBuyersAreDeclinedDuringRestockingRefunds(t *testing.T) {
	const refundCount, refundInterval, buyersPerRefund, maxLatency = 200, 3 * time.Millisecond, 2, 300 * time.Millisecond
	runScript(t, func(s *scenario) {
		newCheckout := func(customerIndex int, key string) *request {
			cart := schema.Cart{Lines: []schema.Line{{SKU: skuName, Quantity: 1, UnitPrice: unitPrice}}}
			return s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: fmt.Append(nil, customerIndex), Key: []byte(key), Cart: cart})
		}
		var accounts []schema.Row
		for i := range refundCount {
			accounts = append(accounts, schema.Row{Name: fmt.Append(nil, i), Quantity: initialBalance})
		}
		s.execute(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: accounts}))
		var orders []schema.OrderID
		for i := range refundCount {
			record := s.awaitOutcome(s.send(newCheckout(i, "refunded")), schema.OK)
			orders = append(orders, record.GetOrderID())
		}
		s.awaitOutcome(s.send(s.newCheckout("sell-out", initialStock-refundCount)), schema.OK)

		var highestLatency time.Duration
		var soldCount int64
		send := func(r *request) {
			sentAt := s.now
			r.isRequired, r.onAnswer = true, func(c *call) {
				highestLatency = max(highestLatency, s.now-sentAt)
				if code := mustDecode(schema.DecodeRecord(c.response.Body)).Code; code != schema.OK {
					requireEqual("the decline of "+r.String(), code, schema.OutOfStock)
				} else if r.Operation == schema.Checkout {
					soldCount++
				}
			}
			s.send(r)
		}
		for i, order := range orders {
			send(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: accounts[i].Name, Key: []byte("refund"), Order: order, Restock: true}))
			for buyer := range buyersPerRefund {
				send(newCheckout(i, fmt.Sprint("buyer", buyer)))
			}
			s.runFor(refundInterval)
		}
		s.runUntil("the answers", s.history.isAnswered)
		requireEqual("the stock", decodeRowState(s.execute(s.newRead(inventoryGroup))).Quantity, refundCount-soldCount)
		if highestLatency > maxLatency {
			failf("slow answer: a buyer or a refund waited %v, expected at most %v", highestLatency, maxLatency)
		}
	})
}
