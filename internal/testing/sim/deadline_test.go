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

func TestDifferentRequestDoesNotExtendExpiredCheckout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.cutPaymentFromCoordinator()
		s.send(s.newCheckout("key", 1))
		s.runFor(gateway.DefaultTimeout + 500*time.Millisecond)
		edited := s.send(s.newCheckout("key", 2))
		s.runFor(2 * time.Second)
		s.healFaults()
		s.awaitOutcome(edited, schema.OK)
		s.requireSold(2)
	})
}

func (s *scenario) setOnSale(isOnSale bool) {
	s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: schema.Patch{HasOnSale: true, OnSale: isOnSale}}))
}

func TestDelayedPrepareStoresNoDeclineAfterItsRequest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.gatewayTimeout = 200 * time.Millisecond
		s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.PrepareItem) })
		checkout := s.send(s.newCheckout("key", 1))
		s.runFor(300 * time.Millisecond)
		s.setOnSale(false)
		s.releaseMessages()
		s.runFor(50 * time.Millisecond)
		s.setOnSale(true)
		s.awaitOutcome(s.send(checkout), schema.OK)
	})
}

// The SKU is off sale only between the two requests, and the first one's copy has not expired.
func TestVoteAfterDisconnectStoresNoDecline(t *testing.T) {
	for _, options := range []struct{ isRelayed, isRetryBeforeReply bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				if options.isRelayed {
					s.findRelay()
				}
				s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.PrepareItem) })
				checkout := s.newCheckout("key", 1)
				submission := s.sendCall(checkout, s.client)
				s.runFor(20 * time.Millisecond)
				submission.IsCancelled.Store(true)
				s.setOnSale(false)
				s.releaseMessages()
				s.holdMessages(func(m message.Message) bool { return options.isRetryBeforeReply && hasType(m, message.StreamReply) })
				s.runFor(30 * time.Millisecond)
				s.setOnSale(true)
				s.send(checkout)
				s.runFor(10 * time.Millisecond)
				s.releaseMessages()
				s.awaitOutcome(checkout, schema.OK)
			})
		})
	}
}

func hasType(m message.Message, expected message.Type) bool {
	messageType, _ := m.Open()
	return messageType == expected
}

func TestUnconfirmedDeclineBlocksNoOtherRequest(t *testing.T) {
	for i, key := range []string{"declined", "other"} {
		runScenario(t, func(s *scenario) {
			s.holdMessages(func(m message.Message) bool { return hasType(m, message.WaitQueries) && m.To.Node == s.client.id })
			s.setOnSale(false)
			first := s.send(s.newCheckout("declined", 1))
			s.runUntil("the query", func() bool { return len(s.held) > 0 })
			read := s.send(s.newRead(paymentGroup))
			s.runFor(50 * time.Millisecond)
			requireEqual("whether the read of the account has an answer", read.answer != nil, true)
			s.setOnSale(true)
			checkout := s.newCheckout(key, 1)
			s.sendCall(checkout, s.nodes[0])
			s.runFor(200 * time.Millisecond)
			requireEqual("whether the checkout has an answer", checkout.answer != nil, true)
			s.releaseMessages()
			s.awaitOutcome(first, schema.OK)
			s.requireSold(int64(1 + i))
		})
	}
}

// One round trip per cart would take 60 s.
func TestCustomersDeclinesAreConfirmedTogetherBySlowGateway(t *testing.T) {
	const cartCount = 200
	runScript(t, func(base *scenario) {
		s := newSale(base)
		sku := s.createFreeSKU([]byte("limited"), initialStock, 1)
		s.network.intercept = func(m message.Message) bool {
			if !hasType(m, message.WaitReplies) {
				return false
			}
			s.queue.push(s.now+300*time.Millisecond, &packet{s.nodes[m.To.Node], m, s.now})
			return true
		}
		for range cartCount {
			s.submit(s.newCart([]byte("reseller"), sku), 0)
		}
		s.requireAnswers(time.Second)
		requireEqual("the number of declines", s.outcomeCounts[schema.PurchaseLimitExceeded], cartCount-1)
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
