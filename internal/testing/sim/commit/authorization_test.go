package commit

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A storefront voids the authorization after any other decline.
func TestUsedAuthorizationPrecedesOtherDeclines(t *testing.T) {
	for name, line := range map[string]schema.Line{
		"sold out":      sim.ScarceLine,
		"short":         {SKU: sim.SKUName, Quantity: sim.InitialStock + 1, UnitPrice: sim.UnitPrice},
		"unknown SKU":   {SKU: []byte("unknown"), Quantity: 1},
		"changed price": {SKU: sim.SKUName, Quantity: 1, UnitPrice: sim.UnitPrice + 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isConcurrent := range []bool{false, true} {
				sim.RunScenario(t, func(s *sim.Scenario) {
					s.CreateSoldOutSKU()
					first := s.Send(s.NewCardCheckout("first", sim.AvailableLine))
					if !isConcurrent {
						s.Await(first)
					}
					s.HoldMessages(sim.IsPaymentVote)
					s.RunFor(20 * time.Millisecond)
					second := s.Send(s.NewCardCheckout("second", line))
					s.RunFor(40 * time.Millisecond)
					s.ReleaseMessages()
					s.AwaitOutcome(first, schema.OK)
					s.AwaitOutcome(second, schema.AuthorizationUsed)
				})
			}
		})
	}
}

func TestUsedAuthorizationPrecedesDeclinesOfHold(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		payment := s.NewCardCheckout("", sim.AvailableLine).Cart.Payment
		s.AwaitOutcome(s.Send(s.NewCardCheckout("first", sim.AvailableLine)), schema.OK)
		hold := s.AwaitHold(s.NewHold("hold", 1, 600))
		mismatched, late := s.NewHoldCheckout("mismatched", hold), s.NewHoldCheckout("late", hold)
		mismatched.Cart.Lines, mismatched.Cart.Payment, late.Cart.Payment = []schema.Line{sim.ScarceLine}, payment, payment
		s.AwaitOutcome(s.Send(mismatched), schema.AuthorizationUsed)
		s.Execute(s.NewRelease(hold))
		s.AwaitOutcome(s.Send(late), schema.AuthorizationUsed)
	})
}

// That is why a storefront voids only an authorization that no other key can send.
func TestDeclinedAuthorizationPaysForLaterCart(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.CreateSoldOutSKU()
		s.AwaitOutcome(s.Send(s.NewCardCheckout("first", sim.ScarceLine)), schema.OutOfStock)
		s.AwaitOutcome(s.Send(s.NewCardCheckout("later", sim.AvailableLine)), schema.OK)
	})
}

func TestCancelReportsUsedAuthorizationWithoutPaymentGroup(t *testing.T) {
	for authorization, expected := range map[string]schema.Code{"card": schema.AuthorizationUsed, "unused": schema.Cancelled} {
		for _, delay := range []time.Duration{50 * time.Millisecond, 2 * sim.AttemptTimeout} { // The checkout is voting, or parked.
			sim.RunScenario(t, func(s *sim.Scenario) {
				s.AwaitOutcome(s.Send(s.NewCardCheckout("first", sim.AvailableLine)), schema.OK)
				s.ClearFaultsAndWaitForRecovery()
				s.SplitNetwork(s.ListMembers(sim.PaymentGroup), s.ListMembers(sim.OrderGroup), sim.Forever)
				second := s.NewCardCheckout("second", sim.AvailableLine)
				second.Cart.Payment.Authorization = []byte(authorization)
				s.Send(second)
				s.RunFor(delay)
				cancellation := s.NewKeyed(schema.Cancel, "second")
				s.SendAndAwaitApply(cancellation)
				s.HealFaults()
				s.AwaitOutcome(cancellation, expected)
				s.AwaitOutcome(second, expected)
			})
		}
	}
}

func TestSlowAuthorizationSearchIsSharedAndKeepsNoReservation(t *testing.T) {
	const cancelCount = 20
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.AwaitOutcome(s.Send(s.NewCardCheckout("first", sim.AvailableLine)), schema.OK)
		finishRead := s.StallNextRead(cancelCount)
		s.HoldMessages(sim.IsPaymentVote)
		var cancels []*sim.ClientRequest
		for i := range cancelCount {
			checkout := s.NewCardCheckout(fmt.Sprint(i), sim.AvailableLine)
			if i < cancelCount-1 {
				checkout.Cart.Payment.Authorization = checkout.Key
			}
			s.Send(checkout)
			s.RunFor(time.Millisecond)
		}
		s.RunFor(20 * time.Millisecond)
		for i := range cancelCount {
			cancels = append(cancels, s.Send(s.NewKeyed(schema.Cancel, fmt.Sprint(i))))
		}
		s.RunFor(20 * time.Millisecond)
		s.ReleaseMessages()
		later := s.Send(s.NewCheckout("later", 1))
		s.RunFor(100 * time.Millisecond)
		read := s.Send(s.NewRead(sim.InventoryGroup))
		s.RunFor(100 * time.Millisecond)
		sim.RequireEqual("whether the first cancellation has an answer", cancels[0].Answer != nil, false)
		sim.RequireEqual("whether the read of the SKU has an answer", read.Answer != nil, true)

		readCount := 0
		s.GetLeader(sim.OrderGroup).Process.Stores[sim.OrderGroup].ShouldDefer = func() bool {
			readCount++
			return false
		}
		finishRead()
		for _, cancel := range cancels[:cancelCount-1] {
			s.AwaitOutcome(cancel, schema.Cancelled)
		}
		s.AwaitOutcome(cancels[cancelCount-1], schema.AuthorizationUsed)
		sim.RequireEqual("whether the cancellations shared their searches", readCount < cancelCount/2, true)
		s.AwaitOutcome(later, schema.OK)
	})
}
