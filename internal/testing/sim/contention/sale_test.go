package contention

import (
	"fmt"
	"slices"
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

type saleResult struct {
	cartCount int
	// latencies is sorted, and has one element per cart with an outcome.
	latencies []time.Duration
	// prepareCount is that of the inventory group.
	prepareCount                 int
	expiryCount, lateExpiryCount uint64
}

func (r saleResult) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percent/100]
}

// runSale sends 500 carts/s for three SKUs of one inventory group. Most are holds of 1 or 2 s, so units keep returning.
// The batches of the first order group, which has a tenth of the carts, take batchDelay longer.
func runSale(t *testing.T, linkDelay, batchDelay time.Duration, check func(saleResult)) {
	const skuCount, cartCount, inventoryGroup = 3, 3000, layout.GroupID(2)
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		var skus [][]byte
		for i := range skuCount {
			skus = append(skus, s.CreateFreeSKU(fmt.Append(nil, "hot-", i), 60, schema.NoPurchaseLimit))
		}
		s.LinkDelay = linkDelay
		s.RunFor(3 * time.Second)
		result, prepared := saleResult{cartCount: cartCount}, map[string]bool{}
		s.Network.Intercept = func(m message.Message) bool {
			_, items := sim.ParseBatch(m)
			if m.To.Port == message.GetGroupPort(inventoryGroup) {
				for _, item := range items {
					if item.Type == commit.PrepareItem {
						prepared[fmt.Sprint(m.From.Port, item)] = true
					}
				}
			}
			isDelayed := batchDelay > 0 && m.From.Port == message.GetGroupPort(0) && len(items) > 0
			if isDelayed {
				s.Schedule(batchDelay, s.NewPacket(m).Execute)
			}
			return isDelayed
		}
		for i := range cartCount {
			var lines [][]byte
			for _, index := range s.Random.Perm(skuCount)[:sim.DrawElement(s.Random, 1, 1, 1, 2)] {
				lines = append(lines, skus[index])
			}
			customer := s.FindName(fmt.Sprint(i), min(layout.GroupID(i%10), 1))
			cart, sentAt := s.NewCart(customer, lines...), s.Now
			if s.DrawChance(75) {
				cart = newHold(s, customer, 1+s.Random.Int64N(2), lines...)
			}
			s.Send(cart).OnAnswer = func(*sim.Call) { result.latencies = append(result.latencies, s.Now-sentAt) }
			s.RunFor(2 * time.Millisecond)
		}
		s.RunFor(gateway.DefaultTimeout)
		for group := range inventoryGroup {
			status := s.GetLeader(group).GetStatus(group)
			result.expiryCount += status.ExpiredHolds
			result.lateExpiryCount += status.LateExpiries
		}
		result.prepareCount = len(prepared)
		slices.Sort(result.latencies)
		sim.RequireEqual("whether units were held repeatedly", result.expiryCount > 100, true)
		check(result)
	})
}

// A decline without a wait takes about 13 link delays, and each generation of reservations up to 14 more.
func TestExpiriesOfSeveralSKUsShareGenerations(t *testing.T) {
	const linkDelay = 5 * time.Millisecond
	runSale(t, linkDelay, 0, func(result saleResult) {
		sim.RequireEqual("the number of outcomes", len(result.latencies), result.cartCount)
		sim.RequireEqual("the number of late expiries", result.lateExpiryCount, 0)
		if p99 := result.getPercentile(99); p99 > 45*linkDelay {
			sim.Failf("slow answers: the p99 is %v, expected at most %v", p99, 45*linkDelay)
		}
	})
}

// Votes take about as long here as on saturated nodes.
func TestSaleWithSlowVotesNeedsFewRetries(t *testing.T) {
	runSale(t, 40*time.Millisecond, 0, func(result saleResult) {
		sim.RequireEqual("the number of outcomes", len(result.latencies), result.cartCount)
		if retryCount := result.prepareCount - result.cartCount - int(result.expiryCount); retryCount > result.cartCount/20 {
			sim.Failf("many retries: %d carts made %d further attempts, expected at most 5%%", result.cartCount, retryCount)
		}
	})
}

func TestSlowCoordinatorLeavesNoCartWithoutOutcome(t *testing.T) {
	runSale(t, 8*time.Millisecond, 300*time.Millisecond, func(result saleResult) {
		sim.RequireEqual("the number of outcomes", len(result.latencies), result.cartCount)
	})
}

func TestVerySlowCoordinatorStarvesOtherGroupsBuyersAsExpected(t *testing.T) {
	runSale(t, 8*time.Millisecond, 800*time.Millisecond, func(result saleResult) {
		sim.RequireEqual("whether 97% of the carts have an outcome", len(result.latencies) >= result.cartCount*97/100, true)
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("97% of the carts have an outcome"), result.getPercentile(80) > time.Second,
			"the p80 is %v, although only 10%% of the carts have the slow coordinator", result.getPercentile(80))
	})
}

func TestSlowerCoordinatorLeavesCartsWithoutOutcomeAsExpected(t *testing.T) {
	runSale(t, 8*time.Millisecond, 450*time.Millisecond, func(result saleResult) {
		sim.RequireEqual("the number of outcomes", len(result.latencies), result.cartCount)
		knownissue.ExpectFailure(t, knownissue.DependsOnTiming("every cart has an outcome"), result.lateExpiryCount > 0, "%d expiries were late", result.lateExpiryCount)
	})
}
