package contention

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// createParts spreads its SKUs over the inventory groups, which follow two order groups.
func createParts(s *sim.Sale, skuCount, inventoryGroupCount int, stock int64) (skus [][]byte) {
	for i := range skuCount {
		skus = append(skus, s.CreateFreeSKU(s.FindName(fmt.Sprint("part", i), layout.GroupID(2+i%inventoryGroupCount)), stock, schema.NoPurchaseLimit))
	}
	return skus
}

// drawParts returns one to three of skus.
func drawParts(s *sim.Sale, skus [][]byte) (drawn [][]byte) {
	for _, index := range s.Random.Perm(len(skus))[:1+s.Random.IntN(3)] {
		drawn = append(drawn, skus[index])
	}
	return drawn
}

// runShoppers has 150 workers hold one to three of four scarce SKUs for 1 or 2 s.
func runShoppers(t *testing.T, customerCount, inventoryGroupCount int, check func(unansweredCount int, lateCount uint64)) {
	const workerCount, skuCount, duration = 150, 4, 12 * time.Second
	sim.RunScriptOnGroups(t, 2, [3]int{2, inventoryGroupCount, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		skus := createParts(s, skuCount, inventoryGroupCount, 60)
		s.LinkDelay = 20 * time.Millisecond
		s.RunFor(3 * time.Second)
		endAt, unansweredCount := s.Now+duration, 0
		var sendHold func()
		sendHold = func() {
			lines := drawParts(s, skus)
			unansweredCount++
			s.Send(newHold(s, fmt.Append(nil, s.Random.IntN(customerCount)), 1+s.Random.Int64N(2), lines...)).OnAnswer = func(*sim.Call) {
				if unansweredCount--; s.Now < endAt {
					s.Schedule(s.DrawDuration(200*time.Millisecond), sendHold)
				}
			}
		}
		for range workerCount {
			sendHold()
		}
		s.RunFor(duration + time.Second + gateway.DefaultTimeout)
		var lateCount uint64
		for group := range layout.GroupID(2) {
			lateCount += s.GetLeader(group).GetStatus(group).LateExpiries
		}
		check(unansweredCount, lateCount)
	})
}

func TestBundlesOfConcurrentCustomersExpireLateAsExpected(t *testing.T) {
	runShoppers(t, 50, 1, func(unansweredCount int, lateCount uint64) {
		sim.RequireEqual("whether at most 5 holds have no outcome, and at most 30 expire late", unansweredCount <= 5 && lateCount <= 30, true)
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("at most 5 holds have no outcome, and at most 30 expire late"), lateCount > 0, "%d expiries were late", lateCount)
	})
}

func TestExpiringBundlesAcrossGroupsStarveDeclinesAsExpected(t *testing.T) {
	runShoppers(t, 100, 4, func(unansweredCount int, _ uint64) {
		knownissue.ExpectFailure(t, knownissue.Deterministic, unansweredCount > 0, "%d holds got no outcome without a fault", unansweredCount)
	})
}

// An expiry that waits at one group keeps the other group's buyers undecided. A decline without a wait takes about 25 ms.
func TestExpiriesAcrossGroupsDelayNoBuyerOnFastLinks(t *testing.T) {
	const skuCount, holdCount, maxLatency = 4, 2000, 550 * time.Millisecond
	sim.RunScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		skus := createParts(s, skuCount, 2, 100)
		s.LinkDelay = 2 * time.Millisecond
		for i := range holdCount {
			s.Submit(newHold(s, fmt.Append(nil, i), 1+s.Random.Int64N(2), drawParts(s, skus)...), 2*time.Millisecond)
		}
		s.RequireAnswers(maxLatency)
		requireTimelyExpiries(s, 300)
	})
}

// The committed stock is 1, then 2, then 1, while inventory sees the first sale before the second release.
func TestUndeliveredCreditKeepsEarlierBuyerFromDecline(t *testing.T) {
	const buyerGroup, inventoryGroup = 2, 3
	sim.RunScriptOnGroups(t, 2, [3]int{3, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU([]byte("hot"), 2, schema.NoPurchaseLimit)
		first, second := s.AwaitHold(newHold(s, s.FindName("first", 0), 600, sku)), s.AwaitHold(newHold(s, s.FindName("second", 1), 600, sku))
		s.RunFor(100 * time.Millisecond)
		isHeld := map[message.Port]bool{message.GetGroupPort(0): true, message.GetGroupPort(1): true}
		s.Network.Intercept = func(m message.Message) bool {
			return isHeld[m.From.Port] && m.To.Port == message.GetGroupPort(inventoryGroup) && sim.HasItem(m, commit.CommitItem)
		}
		send := func(r *sim.ClientRequest) *sim.ClientRequest {
			s.Send(r)
			s.RunFor(20 * time.Millisecond)
			return r
		}
		s.AwaitOutcome(s.Send(s.NewRelease(first)), schema.OK)
		buyers := []*sim.ClientRequest{send(s.NewCart(s.FindName("a", buyerGroup), sku)), send(s.NewCart(s.FindName("b", buyerGroup), sku))}
		s.AwaitOutcome(s.Send(s.NewRelease(second)), schema.OK)
		isHeld[message.GetGroupPort(0)] = false
		s.RunFor(300 * time.Millisecond)
		s.ClearFaultsAndWaitForRecovery()
		s.CheckGuarantees()
		for _, buyer := range buyers {
			s.AwaitOutcome(buyer, schema.OK)
		}
	})
}
