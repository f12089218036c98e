package declines

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// cutPaymentFromCoordinator returns once the coordinator parks every new checkout.
func cutPaymentFromCoordinator(s *sim.Scenario) {
	s.SplitNetwork(s.ListMembers(sim.PaymentGroup), s.ListOtherNodes(s.ListMembers(sim.PaymentGroup)), sim.Forever)
	s.Send(s.NewKeyed(schema.Deposit, "unanswered"))
	s.RunFor(sim.AttemptTimeout / 2)
}

func TestParkedCheckoutStoresNoDeclineAfterItsRequest(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		cutPaymentFromCoordinator(s)
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunFor(gateway.DefaultTimeout + 100*time.Millisecond)
		s.SendAndAwaitApply(newSalePatch(s, false))
		s.HealFaults()
		s.RunFor(time.Second)
		setOnSale(s, true)
		s.AwaitOutcome(s.Send(checkout), schema.OK)
	})
}

func TestDifferentRequestDoesNotExtendExpiredCheckout(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		cutPaymentFromCoordinator(s)
		s.Send(s.NewCheckout("key", 1))
		s.RunFor(gateway.DefaultTimeout + 500*time.Millisecond)
		edited := s.Send(s.NewCheckout("key", 2))
		s.RunFor(2 * time.Second)
		s.HealFaults()
		s.AwaitOutcome(edited, schema.OK)
		s.RequireSold(2)
	})
}

func setOnSale(s *sim.Scenario, isOnSale bool) { s.Execute(newSalePatch(s, isOnSale)) }

func newSalePatch(s *sim.Scenario, isOnSale bool) *sim.ClientRequest {
	return s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasOnSale: true, OnSale: isOnSale}})
}

func TestDelayedPrepareStoresNoDeclineAfterItsRequest(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.GatewayTimeout = 200 * time.Millisecond
		s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.PrepareItem) })
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunFor(300 * time.Millisecond)
		s.SendAndAwaitApply(newSalePatch(s, false))
		s.ReleaseMessages()
		s.RunFor(50 * time.Millisecond)
		setOnSale(s, true)
		s.AwaitOutcome(s.Send(checkout), schema.OK)
	})
}

// The SKU is off sale only between the two requests, and the first one's copy has not expired.
func TestVoteAfterDisconnectStoresNoDecline(t *testing.T) {
	for _, options := range []struct{ isRelayed, isRetryBeforeReply bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				if options.isRelayed {
					s.FindRelay()
				}
				s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.PrepareItem) })
				checkout := s.NewCheckout("key", 1)
				submission := s.SendCall(checkout, s.Client)
				s.RunFor(20 * time.Millisecond)
				submission.IsCancelled.Store(true)
				s.SendAndAwaitApply(newSalePatch(s, false))
				s.ReleaseMessages()
				s.HoldMessages(func(m message.Message) bool { return options.isRetryBeforeReply && sim.IsVote(m) })
				s.RunFor(30 * time.Millisecond)
				setOnSale(s, true)
				s.Send(checkout)
				s.RunFor(10 * time.Millisecond)
				s.ReleaseMessages()
				s.AwaitOutcome(checkout, schema.OK)
			})
		})
	}
}

func TestUnconfirmedDeclineBlocksNoOtherRequest(t *testing.T) {
	for i, key := range []string{"declined", "other"} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.HoldMessages(func(m message.Message) bool { return sim.HasType(m, message.WaitQueries) && m.To.Node == s.Client.ID })
			setOnSale(s, false)
			first := s.Send(s.NewCheckout("declined", 1))
			s.RunUntil("the query", func() bool { return len(s.Held) > 0 })
			read := s.Send(s.NewRead(sim.PaymentGroup))
			s.RunFor(50 * time.Millisecond)
			sim.RequireEqual("whether the read of the account has an answer", read.Answer != nil, true)
			setOnSale(s, true)
			checkout := s.NewCheckout(key, 1)
			s.SendCall(checkout, s.Nodes[0])
			s.RunFor(200 * time.Millisecond)
			sim.RequireEqual("whether the checkout has an answer", checkout.Answer != nil, true)
			s.ReleaseMessages()
			s.AwaitOutcome(first, schema.OK)
			s.RequireSold(int64(1 + i))
		})
	}
}

// One round trip per cart would take 60 s.
func TestCustomersDeclinesAreConfirmedTogetherBySlowGateway(t *testing.T) {
	const cartCount = 200
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU([]byte("limited"), sim.InitialStock, 1)
		s.Network.Intercept = func(m message.Message) bool {
			if !sim.HasType(m, message.WaitReplies) {
				return false
			}
			s.Queue.Push(s.Now+300*time.Millisecond, s.NewPacket(m))
			return true
		}
		for range cartCount {
			s.Submit(s.NewCart([]byte("reseller"), sku), 0)
		}
		s.RequireAnswers(time.Second)
		sim.RequireEqual("the number of declines", s.OutcomeCounts[schema.PurchaseLimitExceeded], cartCount-1)
	})
}

// The abandoned writes reach their customer's limit, so the cancellation is admitted only if they have expired.
func TestRetriedKeyKeepsNoAbandonedRequests(t *testing.T) {
	for _, keyCount := range []int{1, 2 * schema.MaxBatchSize} {
		sim.RunScript(t, func(s *sim.Scenario) {
			cutPaymentFromCoordinator(s)
			s.GatewayTimeout = 90 * time.Millisecond
			for i := range 2 * schema.MaxBatchSize {
				s.Send(s.NewCheckout(fmt.Sprint(i%keyCount), 1))
				if i%100 == 0 {
					s.Send(s.NewCheckout("0", 1))
					s.RunFor(150 * time.Millisecond)
				}
			}
			for range 8 {
				s.Send(s.NewCheckout("0", 1))
				s.RunFor(400 * time.Millisecond)
			}
			s.SendAndAwaitApply(s.NewKeyed(schema.Cancel, "other"))
		})
	}
}

func TestCheckoutCommitsWhenVotesOutlastAttemptTimeout(t *testing.T) {
	for _, latency := range []time.Duration{1100 * time.Millisecond, 6 * time.Second} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.Network.Intercept = func(m message.Message) bool {
				if messageType, _ := m.Open(); messageType != message.StreamReply || m.From.Port != message.GetGroupPort(sim.PaymentGroup) {
					return false
				}
				s.Queue.Push(s.Now+latency, s.NewPacket(m))
				return true
			}
			checkout := s.NewCheckout("key", 1)
			for i := 0; i < 60 && checkout.Answer == nil; i++ {
				s.Send(checkout)
				s.RunFor(time.Second)
			}
			sim.RequireEqual("whether the checkout has an answer", checkout.Answer != nil, true)
			s.ReleaseMessages()
			s.RequireSold(1)
		})
	}
}
