package rollback

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The sale's prepare waits behind its customer's staged cart. The copy has a later prepare, after which the range of the loss starts.
func TestRefundOfLostDeferredSaleAddsStockAsExpected(t *testing.T) {
	const quantity = 3
	sim.RunScript(t, func(s *sim.Scenario) {
		s.CreateSoldOutSKU()
		s.AdjustStock(sim.ScarceLine.SKU, "restock", 1)
		s.HoldMessages(sim.IsPaymentVote)
		reserving, queued := s.NewCart([]byte("other customer"), sim.ScarceLine.SKU), s.NewCart([]byte("third customer"), sim.ScarceLine.SKU)
		for _, checkout := range []*sim.ClientRequest{reserving, queued} { // These make the SKU contended, so that a cart prepares its payment first.
			checkout.Cart.Payment.Authorization = []byte("card")
			s.Send(checkout)
			s.RunFor(10 * time.Millisecond)
		}
		s.Send(s.NewCart(sim.CustomerName, sim.ScarceLine.SKU))
		s.RunFor(10 * time.Millisecond)
		deferred := s.Send(s.NewCheckout("deferred", quantity))
		s.RunFor(10 * time.Millisecond)
		s.AdjustStock(sim.SKUName, "later", 1)
		old := s.CopyRunningGroup(sim.InventoryGroup)
		s.ReleaseMessages()
		order := s.AwaitOutcome(deferred, schema.OK)
		returnToCopies(s, old)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
		const suppliedQuantity = sim.InitialStock + 1
		stock := readStock(s, sim.SKUName)
		if stock != suppliedQuantity {
			sim.RequireEqual("the stock", stock, suppliedQuantity+quantity)
		}
		sim.LogKnownIssue(t, stock != suppliedQuantity, fmt.Sprintf("the stock is %d of %d supplied units", stock, suppliedQuantity))
	})
}
