package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// cutPaymentFromCoordinator returns once the coordinator parks every new checkout.
func (s *scenario) cutPaymentFromCoordinator() {
	s.splitNetwork(s.listMembers(paymentGroup), s.listOtherNodes(s.listMembers(paymentGroup)), forever)
	s.send(s.newKeyed(schema.Deposit, "unanswered"))
	s.runFor(attemptTimeout / 2)
}

func TestParkedCheckoutStoresNoDeclineAfterItsRequest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.cutPaymentFromCoordinator()
		checkout := s.send(s.newCheckout("key", 1))
		s.runFor(gateway.DefaultTimeout + 100*time.Millisecond)
		s.adjustStock(skuName, "remove", -initialStock)
		s.healFaults()
		s.runFor(time.Second)
		s.adjustStock(skuName, "restock", initialStock)
		s.awaitOutcome(s.send(checkout), schema.OK)
	})
}

func TestDelayedPrepareStoresNoDeclineAfterItsRequest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.gatewayTimeout = 200 * time.Millisecond
		s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.PrepareItem) })
		checkout := s.send(s.newCheckout("key", 1))
		s.runFor(300 * time.Millisecond)
		setOnSale := func(isOnSale bool) {
			s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: schema.Patch{HasOnSale: true, OnSale: isOnSale}}))
		}
		setOnSale(false)
		s.releaseMessages()
		s.runFor(50 * time.Millisecond)
		setOnSale(true)
		s.awaitOutcome(s.send(checkout), schema.OK)
	})
}

// The abandoned writes reach their customer's limit, so the cancellation is admitted only if they have expired.
func TestRetriedKeyKeepsNoAbandonedRequests(t *testing.T) {
	for _, keyCount := range []int{1, 2 * schema.MaxBatchSize} {
		runScript(t, func(s *scenario) {
			s.cutPaymentFromCoordinator()
			s.gatewayTimeout = 90 * time.Millisecond
			for i := range 2 * schema.MaxBatchSize {
				s.send(s.newCheckout(fmt.Sprint(i%keyCount), 1))
				if i%100 == 0 {
					s.send(s.newCheckout("0", 1))
					s.runFor(150 * time.Millisecond)
				}
			}
			for range 8 {
				s.send(s.newCheckout("0", 1))
				s.runFor(400 * time.Millisecond)
			}
			s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "other")), schema.Cancelled)
		})
	}
}

func TestCheckoutCommitsWhenVotesOutlastAttemptTimeout(t *testing.T) {
	for _, latency := range []time.Duration{1100 * time.Millisecond, 6 * time.Second} {
		runScenario(t, func(s *scenario) {
			s.network.intercept = func(m message.Message) bool {
				if messageType, _ := m.Open(); messageType != message.StreamReply || m.From.Port != message.GetGroupPort(paymentGroup) {
					return false
				}
				s.queue.push(s.now+latency, &packet{s.nodes[m.To.Node], m, s.now})
				return true
			}
			checkout := s.newCheckout("key", 1)
			for i := 0; i < 60 && checkout.answer == nil; i++ {
				s.send(checkout)
				s.runFor(time.Second)
			}
			requireEqual("whether the checkout has an answer", checkout.answer != nil, true)
			s.releaseMessages()
			s.requireSold(1)
		})
	}
}
