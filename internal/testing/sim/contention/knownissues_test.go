package contention

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestEarlyTakeoverReservesRefusedPrepares(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := restockAfterLostCoordinator(s, 500*time.Millisecond, true)
		for range 5 {
			s.Submit(s.NewCart(s.FindName("buyer", 0), sku), 0)
		}
		s.RequireAnswers(200 * time.Millisecond)
		sim.RequireEqual("the number of restocked units sold", s.OutcomeCounts[schema.OK], 5)
		checkout := s.Send(s.NewCart(s.FindName("last", 0), sku))
		s.RunFor(time.Second)
		sim.RequireEqual("whether a buyer of the unit in doubt has an outcome", checkout.Answer != nil, false)
		s.ClearFaultsAndWaitForRecovery()
	})
}

func TestCheckoutsOfBusyCustomersGetOutcomes(t *testing.T) {
	runBusyCustomers(t, 600, func(pendingCount int) {
		sim.RequireEqual("whether at most 5 writes have no outcome", pendingCount <= 5, true)
	})
}

func TestCheckoutsOfBusyCustomersStarveAsExpected(t *testing.T) {
	runBusyCustomers(t, 1500, func(pendingCount int) {
		sim.RequireEqual("whether at most 75 writes have no outcome", pendingCount <= 75, true)
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("at most 75 writes have no outcome"), pendingCount > 0, "%d writes got no outcome without a fault", pendingCount)
	})
}

// runBusyCustomers has workers that send one write at a time for three customers. Small credits keep the accounts and the SKUs nearly empty.
func runBusyCustomers(t *testing.T, workerCount int, check func(pendingCount int)) {
	const customerCount, skuCount, duration = 3, 4, 5 * time.Second
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		getName := func(index int) []byte { return fmt.Append(nil, "busy-", index) }
		for i := range skuCount {
			s.Execute(s.NewSKUCreation(schema.Row{Name: getName(i), Quantity: 3, Price: 100, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
		}
		for i := range customerCount {
			s.Execute(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: getName(i), Quantity: 500}}}))
		}
		s.LinkDelay = 20 * time.Millisecond
		endAt, pendingCount := s.Now+duration, 0
		var sendWrite func()
		sendWrite = func() {
			write := schema.Request{Operation: schema.Checkout, Owner: getName(s.Random.IntN(customerCount)), Key: fmt.Append(nil, len(s.History.Requests))}
			switch s.Random.IntN(5) {
			case 0:
				write.Operation, write.Amount = schema.Deposit, 1+s.Random.Int64N(500)
			case 1:
				write.Operation, write.Owner, write.Amount = schema.Adjustment, getName(s.Random.IntN(skuCount)), 1+s.Random.Int64N(5)
			default:
				for _, index := range s.Random.Perm(skuCount)[:1+s.Random.IntN(3)] {
					write.Cart.Lines = append(write.Cart.Lines, schema.Line{SKU: getName(index), Quantity: 1 + s.Random.Int64N(2), UnitPrice: 100})
				}
				if s.DrawChance(30) {
					write.Cart.Payment = schema.Payment{Authorization: write.Key, Amount: 1000}
				}
			}
			pendingCount++
			s.Send(s.NewOwnedRequest(layout.Order, write)).OnAnswer = func(*sim.Call) {
				if pendingCount--; s.Now < endAt {
					s.Schedule(s.DrawDuration(30*time.Millisecond), sendWrite)
				}
			}
		}
		for range workerCount {
			sendWrite()
		}
		s.RunFor(duration + gateway.DefaultTimeout)
		check(pendingCount)
	})
}
