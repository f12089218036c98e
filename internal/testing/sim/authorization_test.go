package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func isPaymentVote(m message.Message) bool { return isVote(m) && !isInventoryVote(m) }

func (s *scenario) newCardCheckout(key string, line schema.Line) *request {
	r := s.newCheckout(key, 1)
	r.Cart.Lines[0], r.Cart.Payment = line, schema.Payment{Authorization: []byte("card"), Amount: initialBalance}
	return r
}

var availableLine = schema.Line{SKU: skuName, Quantity: 1, UnitPrice: unitPrice}

// A storefront voids the authorization after any other decline.
func TestUsedAuthorizationPrecedesOtherDeclines(t *testing.T) {
	for name, line := range map[string]schema.Line{
		"sold out":      scarceLine,
		"short":         {SKU: skuName, Quantity: initialStock + 1, UnitPrice: unitPrice},
		"unknown SKU":   {SKU: []byte("unknown"), Quantity: 1},
		"changed price": {SKU: skuName, Quantity: 1, UnitPrice: unitPrice + 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isConcurrent := range []bool{false, true} {
				runScenario(t, func(s *scenario) {
					s.createSoldOutSKU()
					first := s.send(s.newCardCheckout("first", availableLine))
					if !isConcurrent {
						s.await(first)
					}
					s.holdMessages(isPaymentVote)
					s.runFor(20 * time.Millisecond)
					second := s.send(s.newCardCheckout("second", line))
					s.runFor(40 * time.Millisecond)
					s.releaseMessages()
					s.awaitOutcome(first, schema.OK)
					s.awaitOutcome(second, schema.AuthorizationUsed)
				})
			}
		})
	}
}

func TestCancelReportsUsedAuthorizationWithoutPaymentGroup(t *testing.T) {
	for authorization, expected := range map[string]schema.Code{"card": schema.AuthorizationUsed, "unused": schema.Cancelled} {
		for _, delay := range []time.Duration{50 * time.Millisecond, 2 * attemptTimeout} { // The checkout is voting, or parked.
			runScenario(t, func(s *scenario) {
				s.awaitOutcome(s.send(s.newCardCheckout("first", availableLine)), schema.OK)
				s.healAndSettle()
				s.splitNetwork(s.listMembers(paymentGroup), s.listMembers(orderGroup), forever)
				second := s.newCardCheckout("second", availableLine)
				second.Cart.Payment.Authorization = []byte(authorization)
				s.send(second)
				s.runFor(delay)
				s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "second")), expected)
				s.awaitOutcome(second, expected)
			})
		}
	}
}

func TestSlowAuthorizationSearchIsSharedAndKeepsNoReservation(t *testing.T) {
	const cancelCount = 20
	runScenario(t, func(s *scenario) {
		s.awaitOutcome(s.send(s.newCardCheckout("first", availableLine)), schema.OK)
		finishRead := s.stallNextRead(cancelCount)
		s.holdMessages(isPaymentVote)
		var cancels []*request
		for i := range cancelCount {
			checkout := s.newCardCheckout(fmt.Sprint(i), availableLine)
			if i < cancelCount-1 {
				checkout.Cart.Payment.Authorization = checkout.Key
			}
			s.send(checkout)
			s.runFor(time.Millisecond)
		}
		s.runFor(20 * time.Millisecond)
		for i := range cancelCount {
			cancels = append(cancels, s.send(s.newKeyed(schema.Cancel, fmt.Sprint(i))))
		}
		s.runFor(20 * time.Millisecond)
		s.releaseMessages()
		later := s.send(s.newCheckout("later", 1))
		s.runFor(100 * time.Millisecond)
		read := s.send(s.newRead(inventoryGroup))
		s.runFor(100 * time.Millisecond)
		requireEqual("whether the first cancellation has an answer", cancels[0].answer != nil, false)
		requireEqual("whether the read of the SKU has an answer", read.answer != nil, true)

		readCount := 0
		s.getLeader(orderGroup).process.stores[orderGroup].ShouldDefer = func() bool {
			readCount++
			return false
		}
		finishRead()
		for _, cancel := range cancels[:cancelCount-1] {
			s.awaitOutcome(cancel, schema.Cancelled)
		}
		s.awaitOutcome(cancels[cancelCount-1], schema.AuthorizationUsed)
		requireEqual("whether the cancellations shared their searches", readCount < cancelCount/2, true)
		s.awaitOutcome(later, schema.OK)
	})
}
