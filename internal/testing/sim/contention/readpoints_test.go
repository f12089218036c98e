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
func runShoppers(t *testing.T, customerCount, inventoryGroupCount int) {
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
		sim.RequireEqual("the number of holds without an outcome", unansweredCount, 0)
		requireTimelyExpiries(s, 500)
	})
}

func TestBundlesOfConcurrentCustomersExpireOnTime(t *testing.T) { runShoppers(t, 50, 1) }

func TestExpiringBundlesAcrossGroupsLeaveNoHoldWithoutOutcome(t *testing.T) { runShoppers(t, 100, 4) }

// A credit that waited at one group would keep the other group's buyers undecided. A decline without a wait takes about 25 ms.
func TestCreditsAcrossGroupsWaitInNoQueue(t *testing.T) {
	const skuCount, holdCount, maxLatency = 4, 2000, 500 * time.Millisecond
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

// The second release is undecided throughout. The stock was 0 only if the sale precedes it, and so the reads that include it.
func TestCreditThatPassesQueueDelaysOnlyLaterBuyers(t *testing.T) {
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
		read := send(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))
		isHeld[message.GetGroupPort(0)] = false
		s.RunFor(300 * time.Millisecond)
		sim.RequireEqual("whether both buyers have an outcome", buyers[0].Answer != nil && buyers[1].Answer != nil, true)
		laterBuyer := send(s.NewCart(s.FindName("c", buyerGroup), sku))
		s.Network.Intercept = nil
		sim.RequireEqual("the stock", sim.DecodeRowState(s.Await(read)).Quantity, 1)
		s.AwaitOutcome(laterBuyer, schema.OK)
	})
}
