package sim

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) readStock(sku []byte) int64 {
	return decodeRowState(s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))).Quantity
}

func TestRefundOfLostSaleRestocksNothing(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			s.setPurchaseLimit(9)
			kept := s.awaitOutcome(s.send(s.newCheckout("kept", 2)), schema.OK)
			old := s.copyGroup(inventoryGroup)
			lost := s.awaitOutcome(s.send(s.newCheckout("lost", 3)), schema.OK)
			s.returnToCopies(old)
			later := s.awaitOutcome(s.send(s.newCheckout("later", 4)), schema.OK)
			if isFailover {
				s.restartNodes(false, s.nodes...)
				s.healAndSettle()
			}
			s.awaitOutcome(s.send(s.newRestockingRefund("refund lost", lost)), schema.OK)
			requireEqual("the stock after the refund of the lost sale", s.readStock(skuName), initialStock-2-4)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund kept", kept)), schema.OK)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund later", later)), schema.OK)
			s.awaitOutcome(s.send(s.newCheckout("whole limit", 9)), schema.OK)
			s.requireSold(9)
		})
	}
}

// The other inventory group has the sale, and the refund arrives before the loss is recorded.
func TestRefundRestocksOnlyLinesThatWereNotLost(t *testing.T) {
	const lostGroup, intactGroup = 1, 2
	runScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(s *scenario) {
		lostSKU := s.createFreeSKU(s.findName("lost", lostGroup), initialStock, schema.NoPurchaseLimit)
		intactSKU := s.createFreeSKU(s.findName("intact", intactGroup), initialStock, schema.NoPurchaseLimit)
		old := s.copyGroup(lostGroup)
		order := s.awaitOutcome(s.send(s.newCart(customerName, lostSKU, intactSKU)), schema.OK)
		s.healAndSettle()
		s.restoreGroups(old)
		refund := s.send(s.newRestockingRefund("refund", order))
		s.requireRollbackReport(lostGroup)
		s.acceptLoss(lostGroup)
		s.healAndSettle()
		s.awaitOutcome(s.send(refund), schema.OK)
		requireEqual("the stock of the group that lost the sale", s.readStock(lostSKU), initialStock)
		requireEqual("the stock of the intact group", s.readStock(intactSKU), initialStock)
	})
}

// The copy has the sale only as a prepare, which the stream's opening commits.
func TestRefundOfUndeliveredSaleRestocks(t *testing.T) {
	runScript(t, func(s *scenario) {
		checkout := s.prepareWithHeldVotes()
		old := s.copyRunningGroup(inventoryGroup)
		s.releaseMessages()
		order := s.awaitOutcome(checkout, schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("lost", 3)), schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
		requireEqual("the stock", s.readStock(skuName), initialStock)
	})
}
