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

type holdLoadResult struct {
	unansweredCount              int
	expiryCount, lateExpiryCount uint64
}

// runHoldLoad keeps skuCount SKUs sold out with holds of 1 to 3 s, and calls check for each seed. Each hold has all SKUs.
// A worker sends one at a time, and stops at one without an outcome.
func runHoldLoad(t *testing.T, skuCount int, linkDelay time.Duration, check func(holdLoadResult)) {
	const workerCount, singleUnitWorkerCount, duration = 260, 220, 12 * time.Second
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		var skus [][]byte
		for i := range skuCount {
			skus = append(skus, s.CreateFreeSKU(fmt.Append(nil, "hot-", i), 100, schema.NoPurchaseLimit))
		}
		s.LinkDelay = linkDelay
		s.RunFor(3 * time.Second)
		endAt, result := s.Now+duration, holdLoadResult{}
		var sendHold func(quantity int64)
		sendHold = func(quantity int64) {
			hold := newHold(s, fmt.Append(nil, len(s.History.Requests)), 1+s.Random.Int64N(3), skus...)
			for i := range hold.Cart.Lines {
				hold.Cart.Lines[i].Quantity = quantity
			}
			result.unansweredCount++
			s.Send(hold).OnAnswer = func(*sim.Call) {
				if result.unansweredCount--; s.Now < endAt {
					s.Schedule(s.DrawDuration(400*time.Millisecond), func() { sendHold(quantity) })
				}
			}
		}
		for i := range int64(workerCount) {
			sendHold(1 + 2*(i/singleUnitWorkerCount))
		}
		s.RunFor(duration + time.Second + gateway.DefaultTimeout)
		for group := range layout.GroupID(2) {
			status := s.GetLeader(group).GetStatus(group)
			result.expiryCount += status.ExpiredHolds
			result.lateExpiryCount += status.LateExpiries
		}
		sim.RequireEqual("whether units were held repeatedly", result.expiryCount > 200, true)
		check(result)
	})
}

func TestContinuousExpiriesLeaveNoHoldWithoutOutcome(t *testing.T) {
	runHoldLoad(t, 1, 40*time.Millisecond, func(result holdLoadResult) {
		sim.RequireEqual("the number of holds without an outcome", result.unansweredCount, 0)
	})
}

func TestContinuousExpiriesOfBundlesLeaveNoHoldWithoutOutcome(t *testing.T) {
	runHoldLoad(t, 2, 40*time.Millisecond, func(result holdLoadResult) {
		sim.RequireEqual("the number of holds without an outcome", result.unansweredCount, 0)
	})
}

func TestHoldsOfOneSoldOutSKUExpireOnTime(t *testing.T) {
	runHoldLoad(t, 1, 20*time.Millisecond, func(result holdLoadResult) {
		sim.RequireEqual("the number of holds without an outcome", result.unansweredCount, 0)
		sim.RequireEqual("the number of late expiries", result.lateExpiryCount, 0)
	})
}

func TestSellOutOverSlowLinksDelaysExpiriesAsExpected(t *testing.T) {
	runHoldLoad(t, 1, 60*time.Millisecond, func(result holdLoadResult) {
		knownissue.ExpectFailure(t, knownissue.Deterministic, result.lateExpiryCount > 0, "%d of %d expiries were late", result.lateExpiryCount, result.expiryCount)
	})
}

func TestSellOutOverSlowLinksDelaysExpiriesOfBundlesAsExpected(t *testing.T) {
	runHoldLoad(t, 2, 60*time.Millisecond, func(result holdLoadResult) {
		knownissue.ExpectFailure(t, knownissue.Deterministic, result.lateExpiryCount > 0,
			"%d of %d expiries were late, and %d holds got no outcome", result.lateExpiryCount, result.expiryCount, result.unansweredCount)
	})
}

func TestExpiriesOfBundlesStarveDeclinesAsExpected(t *testing.T) {
	unansweredCount := 0 // About one seed in twelve has none.
	runHoldLoad(t, 2, 120*time.Millisecond, func(result holdLoadResult) { unansweredCount += result.unansweredCount })
	knownissue.ExpectFailure(t, knownissue.Deterministic, unansweredCount > 0, "%d holds got no outcome without a fault", unansweredCount)
}

func requireTimelyExpiries(s *sim.Sale, minCount uint64) {
	var expiryCount, lateCount uint64
	for group := range layout.GroupID(2) {
		status := s.GetLeader(group).GetStatus(group)
		expiryCount, lateCount = expiryCount+status.ExpiredHolds, lateCount+status.LateExpiries
	}
	sim.RequireEqual("whether the holds have expired", expiryCount >= minCount, true)
	sim.RequireEqual("the number of late expiries", lateCount, 0)
}

// Each cart reserves the last unit, and is then declined for its purchase limit.
func TestHoldExpiresBehindQueueThatNeverDrains(t *testing.T) {
	const shopperCount = 60
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU([]byte("hot"), shopperCount+2, 1)
		for i := range shopperCount {
			s.AwaitOutcome(s.Send(s.NewCart(fmt.Append(nil, i), sku)), schema.OK)
		}
		s.AwaitHold(newHold(s, []byte("holder"), 3, sku))
		s.LinkDelay = 20 * time.Millisecond
		endAt := s.Now + 6*time.Second
		var sendCart func(customer []byte)
		sendCart = func(customer []byte) {
			if s.Now < endAt {
				s.Send(s.NewCart(customer, sku)).OnAnswer = func(*sim.Call) {
					s.Schedule(s.DrawDuration(100*time.Millisecond), func() { sendCart(customer) })
				}
			}
		}
		for i := range shopperCount {
			s.Schedule(s.DrawDuration(time.Second), func() { sendCart(fmt.Append(nil, i)) })
		}
		s.RunFor(6*time.Second + gateway.DefaultTimeout)
		requireTimelyExpiries(s, 1)
	})
}

// The expiry waits for a queue that a unit in doubt keeps from draining.
func TestCustomersCommitPassesItsQueuedExpiry(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		hot, other := s.CreateFreeSKU([]byte("hot"), 2, schema.NoPurchaseLimit), s.CreateFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		customer := s.FindName("customer", 1)
		s.AwaitHold(newHold(s, customer, 2, hot))
		s.RunFor(1900 * time.Millisecond)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem) && m.To.Port == message.GetGroupPort(2)
		})
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("first", 0), hot)), schema.OK)
		s.Send(s.NewCart(s.FindName("second", 1), hot))
		s.RunFor(300 * time.Millisecond)
		s.Submit(s.NewCart(customer, other), 0)
		s.RequireAnswers(80 * time.Millisecond)
		s.RunFor(time.Second)
		requireTimelyExpiries(s, 1)
	})
}
