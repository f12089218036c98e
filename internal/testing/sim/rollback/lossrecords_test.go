package rollback

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// acceptAllLosses accepts each rollback that a group reports within 10 s.
func acceptAllLosses(s *sim.Scenario) {
	s.RunFor(10 * time.Second)
	for _, group := range sim.ScenarioGroups {
		if describeRollback(s, group) != "" {
			acceptLoss(s, group)
		}
	}
	s.ClearFaultsAndWaitForRecovery()
}

// tolerateExcessStock requires InitialStock, or exactly excess units more.
func tolerateExcessStock(s *sim.Scenario, t *testing.T, excess int64) {
	t.Helper()
	stock := readStock(s, sim.SKUName)
	if stock != sim.InitialStock {
		sim.RequireEqual("the stock", stock, sim.InitialStock+excess)
	}
	sim.LogKnownIssue(t, stock != sim.InitialStock, fmt.Sprintf("the stock is %d of %d supplied units", stock, sim.InitialStock))
}

// The inventory group's last attempt is from the copy's history, and follows the lost sale.
func TestRefundOfSaleFromAbandonedHistoryAddsStockAsExpected(t *testing.T) {
	const quantity = 3
	sim.RunScript(t, func(s *sim.Scenario) {
		shared := s.AwaitOutcome(s.Send(s.NewCheckout("shared", 1)), schema.OK)
		consistent := s.CopyCluster()
		lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", quantity)), schema.OK)
		latest := s.CopyGroup(sim.OrderGroup)
		s.RestoreGroups(consistent...)
		s.ClearFaultsAndWaitForRecovery()
		onCopy := s.AwaitOutcome(s.Send(s.NewCheckout("on copy", 1)), schema.OK)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund on copy", onCopy)), schema.OK)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(latest)
		acceptAllLosses(s)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund shared", shared)), schema.OK)
		sim.RequireEqual("the stock after the refund of the shared sale", readStock(s, sim.SKUName), sim.InitialStock)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund lost", lost)), schema.OK)
		tolerateExcessStock(s, t, quantity)
	})
}

// The record of the loss covers a sale that the consistent copy has.
func TestRefundOfSaleInAbandonedLossAddsNoStockAsExpected(t *testing.T) {
	const quantity = 5
	sim.RunScript(t, func(s *sim.Scenario) {
		var empty sim.GroupCopy
		restored := restoreSale(s, func() { empty = s.CopyGroup(sim.InventoryGroup) })
		shared := s.AwaitOutcome(s.Send(s.NewCheckout("shared", quantity)), schema.OK)
		returnWithAbandonedLoss(s, empty)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund restored", restored)), schema.OK)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund shared", shared)), schema.OK)
		tolerateExcessStock(s, t, -quantity)
	})
}

// The payment group declines a second refund only if it has the first, and only for a balance.
func TestRetryOfLostRefundRestocksTwiceAsExpected(t *testing.T) {
	for _, isCard := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			checkout := s.NewCheckout("sale", 1)
			if isCard {
				checkout.Cart.Payment.Authorization = []byte("card")
			}
			order := s.AwaitOutcome(s.Send(checkout), schema.OK)
			other := s.AwaitOutcome(s.Send(s.NewCheckout("other", 1)), schema.OK)
			copies := []sim.GroupCopy{s.CopyGroup(sim.OrderGroup)}
			if !isCard {
				copies = append(copies, s.CopyGroup(sim.PaymentGroup))
			}
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
			s.ClearFaultsAndWaitForRecovery()
			s.RestoreGroups(copies...)
			acceptAllLosses(s)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund other", other)), schema.OK)
			sim.RequireEqual("the stock after the first refund of another order", readStock(s, sim.SKUName), sim.InitialStock)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
			tolerateExcessStock(s, t, 1)
		})
	}
}
