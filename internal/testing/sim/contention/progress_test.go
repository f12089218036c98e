package contention

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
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
		s.RequireAnswers(500 * time.Millisecond)
	})
}
