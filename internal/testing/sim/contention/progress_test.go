package contention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const orderGroupCount, bundleStock = 4, 20

func createBundle(s *sim.Sale, skuCount int) (skus [][]byte) {
	for i := range layout.GroupID(skuCount) {
		skus = append(skus, s.CreateFreeSKU(s.FindName("part", orderGroupCount+i), bundleStock, schema.NoPurchaseLimit))
	}
	return skus
}

// requireSellOut sends bundles to all order groups but the first, without a pause, until all stock is sold.
func requireSellOut(s *sim.Sale, skus [][]byte, rate int, timeout time.Duration) {
	orderCount := 0
	for i, endAt := 0, s.Now+timeout; orderCount < bundleStock && s.Now < endAt; i++ {
		s.Submit(s.NewCart(s.FindName(fmt.Sprint(i), layout.GroupID(1+i%(orderGroupCount-1))), skus...), time.Second/time.Duration(rate))
		orderCount = 0
		for group := range layout.GroupID(orderGroupCount) {
			orderCount += int(s.ListMembers(group)[0].GetStatus(group).CommittedCheckouts)
		}
	}
	sim.RequireEqual("the number of orders", orderCount, bundleStock)
}

func TestLastBundleSellsOverSlowLinks(t *testing.T) {
	for _, test := range []struct {
		skuCount, rate     int
		linkDelay, timeout time.Duration
	}{{4, 1000, 25 * time.Millisecond, 3 * time.Second}, {8, 50, 150 * time.Millisecond, 30 * time.Second}, {3, 20, 400 * time.Millisecond, time.Minute}} {
		t.Run(fmt.Sprint(test.linkDelay), func(t *testing.T) {
			sim.RunScriptOnGroups(t, 4, [3]int{orderGroupCount, test.skuCount, 1}, func(base *sim.Scenario) {
				s := sim.NewSale(base)
				skus := createBundle(s, test.skuCount)
				s.LinkDelay = test.linkDelay
				s.RunFor(5 * time.Second)
				requireSellOut(s, skus, test.rate, test.timeout)
			})
		})
	}
}

// The stall makes the queue as long as the coordinators' timeout, so each of its oldest prepares has an abort in transit.
func TestLastUnitSellsAfterStallOfItsQueue(t *testing.T) {
	const stallDuration = 1500 * time.Millisecond
	for _, skuCount := range []int{1, 4} {
		sim.RunScriptOnGroups(t, 4, [3]int{orderGroupCount, skuCount, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			skus := createBundle(s, skuCount)
			s.LinkDelay = 10 * time.Millisecond
			s.HoldMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && sim.IsBatchFor(m, orderGroupCount) && sim.HasItem(m, commit.AbortItem)
			})
			unfunded := s.NewCart(s.FindName("unfunded", 0), skus[0])
			unfunded.Cart.Lines[0].Quantity, unfunded.Cart.Payment = bundleStock, schema.Payment{}
			s.Await(s.Send(unfunded))
			s.Schedule(stallDuration, s.ReleaseMessages)
			requireSellOut(s, skus, 1000, stallDuration+time.Second)
		})
	}
}

func TestCartsBehindUnitInDoubtReleaseOtherSKUAtItsStall(t *testing.T) {
	runCartsBehindUnitInDoubt(t, func(s *sim.Sale) { s.RequireAnswers(500 * time.Millisecond) })
}

func TestCartsBehindUnitInDoubtWithholdOtherSKUAsExpected(t *testing.T) {
	runCartsBehindUnitInDoubt(t, func(s *sim.Sale) {
		s.RunFor(200 * time.Millisecond)
		knownissue.ExpectFailure(t, knownissue.Deterministic, s.AnsweredCount == 0, "the buyer of the other SKU has no outcome after 200 ms")
		s.RequireAnswers(500 * time.Millisecond)
	})
}

// runCartsBehindUnitInDoubt calls check once it has submitted a cart with only the other SKU of the waiting carts.
func runCartsBehindUnitInDoubt(t *testing.T, check func(s *sim.Sale)) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		accessory, hot := s.CreateFreeSKU(s.FindName("accessory", 2), 10, schema.NoPurchaseLimit), s.CreateFreeSKU(s.FindName("hot", 3), 1, schema.NoPurchaseLimit)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem)
		})
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("first", 0), hot)), schema.OK)
		s.RunFor(300 * time.Millisecond)
		for i := range 10 {
			s.Send(s.NewCart(s.FindName(fmt.Sprint(i), 1), accessory, hot))
		}
		s.RunFor(100 * time.Millisecond)
		s.Submit(s.NewCart(s.FindName("buyer", 1), accessory), 0)
		check(s)
	})
}

// A slow decision raises the queue's stall timeout, which then applies to the next reservation. The control has no such decision.
func TestDoubtAfterSlowDecisionDelaysCartThatFitsAsExpected(t *testing.T) {
	const slowGroup, failedGroup, healthyGroup, stock = 0, 1, 2, 10
	for _, hasSlowDecision := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 2, [3]int{3, 1, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			sku := s.CreateFreeSKU(s.FindName("hot", 3), stock, schema.NoPurchaseLimit)
			sendCart := func(customerPrefix string, group layout.GroupID, quantity int64) *sim.ClientRequest {
				cart := s.NewCart(s.FindName(customerPrefix, group), sku)
				cart.Cart.Lines[0].Quantity = quantity
				return s.Send(cart)
			}
			isFromFailedGroup := func(m message.Message) bool { return m.From.Port == message.GetGroupPort(failedGroup) }
			s.HoldMessages(func(m message.Message) bool {
				return sim.HasItem(m, commit.CommitItem) && m.From.Port != message.GetGroupPort(healthyGroup)
			})
			s.AwaitOutcome(sendCart("slow", slowGroup, 1), schema.OK)
			sendCart("whole", healthyGroup, stock)
			s.RunFor(700 * time.Millisecond)
			s.AwaitOutcome(sendCart("failed", failedGroup, 1), schema.OK)
			// These carts depend on the unit in doubt, and keep the queue from becoming empty.
			sendLargeCarts := func(duration time.Duration) {
				for endAt := s.Now + duration; s.Now < endAt; s.RunFor(200 * time.Millisecond) {
					sendCart(fmt.Sprint("large", s.Now), healthyGroup, stock-1)
				}
			}
			sendLargeCarts(2 * time.Second)
			if hasSlowDecision {
				s.Held = slices.DeleteFunc(s.Held, isFromFailedGroup)
				s.ReleaseMessages()
				s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.CommitItem) && isFromFailedGroup(m) })
			}
			sendLargeCarts(time.Second)
			buyer := sendCart("buyer", healthyGroup, 1)
			sendLargeCarts(600 * time.Millisecond)
			if hasSlowDecision {
				knownissue.ExpectFailure(t, knownissue.Deterministic, buyer.Answer == nil, "a cart for 1 of 8 unreserved units has no outcome after 600 ms")
			} else {
				sim.RequireEqual("whether the buyer has an answer in the control", buyer.Answer != nil, true)
			}
			s.AwaitOutcome(buyer, schema.OK)
		})
	}
}
