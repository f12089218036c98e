package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// acceptAllLosses accepts each rollback that a group reports within 10 s.
func (s *scenario) acceptAllLosses() {
	s.runFor(10 * time.Second)
	for _, group := range scenarioGroups {
		if s.describeRollback(group) != "" {
			s.acceptLoss(group)
		}
	}
	s.healAndSettle()
}

// tolerateExcessStock requires initialStock, or exactly excess units more.
func (s *scenario) tolerateExcessStock(t *testing.T, excess int64) {
	t.Helper()
	stock := s.readStock(skuName)
	if stock != initialStock {
		requireEqual("the stock", stock, initialStock+excess)
	}
	logKnownIssue(t, stock != initialStock, fmt.Sprintf("the stock is %d of %d supplied units", stock, initialStock))
}

// The inventory group's last attempt is from the copy's history, and follows the lost sale.
func TestRefundOfSaleFromAbandonedHistoryAddsStockAsExpected(t *testing.T) {
	const quantity = 3
	runScript(t, func(s *scenario) {
		shared := s.awaitOutcome(s.send(s.newCheckout("shared", 1)), schema.OK)
		consistent := s.copyCluster()
		lost := s.awaitOutcome(s.send(s.newCheckout("lost", quantity)), schema.OK)
		latest := s.copyGroup(orderGroup)
		s.restoreGroups(consistent...)
		s.healAndSettle()
		onCopy := s.awaitOutcome(s.send(s.newCheckout("on copy", 1)), schema.OK)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund on copy", onCopy)), schema.OK)
		s.healAndSettle()
		s.restoreGroups(latest)
		s.acceptAllLosses()
		s.awaitOutcome(s.send(s.newRestockingRefund("refund shared", shared)), schema.OK)
		requireEqual("the stock after the refund of the shared sale", s.readStock(skuName), initialStock)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund lost", lost)), schema.OK)
		s.tolerateExcessStock(t, quantity)
	})
}

// The record of the loss covers a sale that the consistent copy has.
func TestRefundOfSaleInAbandonedLossAddsNoStockAsExpected(t *testing.T) {
	const quantity = 5
	runScript(t, func(s *scenario) {
		var empty groupCopy
		restored := s.restoreSale(func() { empty = s.copyGroup(inventoryGroup) })
		shared := s.awaitOutcome(s.send(s.newCheckout("shared", quantity)), schema.OK)
		s.returnWithAbandonedLoss(empty)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund restored", restored)), schema.OK)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund shared", shared)), schema.OK)
		s.tolerateExcessStock(t, -quantity)
	})
}

// The payment group declines a second refund only if it has the first, and only for a balance.
func TestRetryOfLostRefundRestocksTwiceAsExpected(t *testing.T) {
	for _, isCard := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			checkout := s.newCheckout("sale", 1)
			if isCard {
				checkout.Cart.Payment.Authorization = []byte("card")
			}
			order := s.awaitOutcome(s.send(checkout), schema.OK)
			other := s.awaitOutcome(s.send(s.newCheckout("other", 1)), schema.OK)
			copies := []groupCopy{s.copyGroup(orderGroup)}
			if !isCard {
				copies = append(copies, s.copyGroup(paymentGroup))
			}
			s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
			s.healAndSettle()
			s.restoreGroups(copies...)
			s.acceptAllLosses()
			s.awaitOutcome(s.send(s.newRestockingRefund("refund other", other)), schema.OK)
			requireEqual("the stock after the first refund of another order", s.readStock(skuName), initialStock)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
			s.tolerateExcessStock(t, 1)
		})
	}
}
