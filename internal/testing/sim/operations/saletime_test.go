package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const salePrice = 1

// setClocks restarts nodes with one offset from the true time.
func setClocks(s *sim.Scenario, offset time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.SetClock(offset)
	}
}

// runWithCorrectClocks gives all nodes the offset baseOffset, which is above each initial one, so no time is set back.
func runWithCorrectClocks(t *testing.T, script func(s *sim.Scenario)) {
	t.Helper()
	sim.RunScenario(t, func(s *sim.Scenario) {
		setClocks(s, baseOffset, s.Nodes...)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(5 * time.Second) // The leaderships move to the preferred members.
		script(s)
	})
}

const baseOffset = time.Hour

func getTime(s *sim.Scenario, delay time.Duration) int64 {
	return s.GetTrueTime().Add(baseOffset + delay).UnixMilli()
}

func runUntilTime(s *sim.Scenario, timestamp int64) {
	s.RunFor(time.UnixMilli(timestamp).Sub(s.GetTrueTime().Add(baseOffset)))
}

func setSale(s *sim.Scenario, startsAt, endsAt, price, purchaseLimit int64) {
	sale := &schema.Sale{Interval: schema.Interval{StartsAt: startsAt, EndsAt: endsAt}, Price: price, PurchaseLimit: purchaseLimit}
	s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasSale: true, Sale: sale}}))
}

func newSaleCheckout(s *sim.Scenario, key string) *sim.ClientRequest {
	r := s.NewCheckout(key, 1)
	r.Cart.Lines[0].UnitPrice = salePrice
	return r
}

func hasProblem(s *sim.Scenario, kind control.ProblemKind) bool {
	problems := s.GetLeader(sim.OrderGroup).GetStatus(sim.OrderGroup).Problems
	return slices.ContainsFunc(problems, func(problem control.Problem) bool { return problem.Kind == kind })
}

func TestReplacedSaleJudgesCartInFlightByOneVersion(t *testing.T) {
	for _, test := range []struct {
		price, quantity int64
		expected        schema.Code
	}{{salePrice, 1, schema.OK}, {sim.UnitPrice, 2, schema.PurchaseLimitExceeded}} {
		runWithCorrectClocks(t, func(s *sim.Scenario) {
			setSale(s, getTime(s, -time.Minute), schema.MaxTime, test.price, 1)
			s.HoldMessages(func(m message.Message) bool {
				return sim.IsBatchFor(m, sim.InventoryGroup) && sim.HasItem(m, commit.PrepareItem)
			})
			checkout := s.NewCheckout("key", test.quantity)
			checkout.Cart.Lines[0].UnitPrice = test.price
			s.Send(checkout)
			s.RunFor(20 * time.Millisecond)
			sale := &schema.Sale{Interval: schema.Interval{StartsAt: getTime(s, 0), EndsAt: schema.MaxTime}, Price: test.price, PurchaseLimit: 1}
			s.SendAndAwaitApply(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasSale: true, Sale: sale}}))
			s.ReleaseMessages()
			s.AwaitOutcome(checkout, test.expected)
		})
	}
}

func TestSaleStartsAndEndsOnTimeOverSlowLinks(t *testing.T) {
	for _, leaderError := range []time.Duration{0, -time.Minute, -15 * time.Millisecond, 15 * time.Millisecond, time.Minute} {
		t.Run(fmt.Sprint(leaderError), func(t *testing.T) {
			runWithCorrectClocks(t, func(s *sim.Scenario) {
				leader := s.GetLeader(sim.OrderGroup)
				leader.SetClock(baseOffset + leaderError)
				s.RunUntil("the return of the leader", func() bool { return s.IsSettled() && s.GetLeader(sim.OrderGroup) == leader })
				s.LinkDelay = 40 * time.Millisecond
				s.RunFor(5 * time.Second)
				startsAt, endsAt := getTime(s, 2*time.Second), getTime(s, 4*time.Second)
				setSale(s, startsAt, endsAt, salePrice, schema.NoPurchaseLimit)
				sendAt := func(timestamp int64, key string, expected schema.Code) schema.Record {
					runUntilTime(s, timestamp)
					checkout := newSaleCheckout(s, key)
					s.SendCall(checkout, leader)
					return s.AwaitOutcome(checkout, expected)
				}
				sendAt(startsAt-800, "before", schema.PriceChanged)
				if order := sendAt(startsAt, "first", schema.OK); leaderError == 0 {
					sim.RequireEqual("whether created_at precedes the request", order.CreatedAt < startsAt, false)
				}
				sendAt(endsAt, "after", schema.PriceChanged)
			})
		})
	}
}

func TestTimestampDoesNotPrecedeRequestOverSlowLinks(t *testing.T) {
	runWithCorrectClocks(t, func(s *sim.Scenario) {
		s.LinkDelay = 40 * time.Millisecond
		s.RunFor(5 * time.Second)
		checkout, sentAt := s.NewCheckout("key", 1), getTime(s, 0)
		s.SendCall(checkout, s.GetLeader(sim.OrderGroup))
		if createdAt := s.AwaitOutcome(checkout, schema.OK).CreatedAt; createdAt < sentAt || createdAt > sentAt+10 {
			sim.Failf("wrong answer: created_at is %d ms after the request, expected 0 to 10", createdAt-sentAt)
		}
	})
}

func TestPricesAndExpiriesFollowCorrectedClocks(t *testing.T) {
	runWithCorrectClocks(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		setClocks(s, baseOffset+time.Hour, members...)
		s.ClearFaultsAndWaitForRecovery()
		order := s.AwaitOutcome(s.Send(s.NewCheckout("ahead", 1)), schema.OK)
		s.AwaitHold(s.NewHold("expires ahead", 1, 1)) // Its expiry logs a time before which no hold is active.
		s.RunFor(2 * time.Second)
		setClocks(s, baseOffset, members...)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(2 * time.Second)

		setSale(s, getTime(s, 30*time.Minute), schema.MaxTime, salePrice, schema.NoPurchaseLimit)
		s.AwaitOutcome(s.Send(newSaleCheckout(s, "future sale")), schema.PriceChanged)
		setSale(s, getTime(s, -time.Minute), getTime(s, 30*time.Minute), salePrice, schema.NoPurchaseLimit)
		s.AwaitOutcome(s.Send(newSaleCheckout(s, "running sale")), schema.OK)
		refund := s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte("refund"), Order: order.GetOrderID()})
		sim.RequireEqual("the time of the refund", s.AwaitOutcome(s.Send(refund), schema.OK).CreatedAt, order.CreatedAt)

		setSale(s, 1, 2, salePrice, schema.NoPurchaseLimit)
		hold := s.AwaitHold(s.NewHold("hold", 1, 4))
		s.RunFor(1500 * time.Millisecond) // The next leader reads a checkpoint.
		s.RestartNodes(false, members...)
		runUntilTime(s, hold.ExpiresAt-200)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.RunFor(time.Second)
		s.RequireHoldStatus(hold, schema.HoldExpired)
		sim.RequireEqual("whether the status has the interval", hasProblem(s, "time_set_back"), true)
	})
}

func TestJumpOfLeadersMonotonicClockNeitherOpensSaleNorExpiresHold(t *testing.T) {
	for _, downCount := range []int{0, 2} {
		for _, jump := range []time.Duration{2500 * time.Millisecond, time.Hour} {
			runWithCorrectClocks(t, func(s *sim.Scenario) {
				leader := s.GetLeader(sim.OrderGroup)
				hold := s.AwaitHold(s.NewHold("hold", 1, 5))
				setSale(s, hold.ExpiresAt, schema.MaxTime, salePrice, schema.NoPurchaseLimit)
				for _, n := range slices.DeleteFunc(s.ListMembers(sim.OrderGroup), func(n *sim.Node) bool { return n == leader })[:downCount] {
					n.StopProcess(false)
				}
				runUntilTime(s, hold.ExpiresAt-2000)
				leader.AdvanceClock(jump)
				checkout := newSaleCheckout(s, "early")
				s.SendCall(checkout, leader)
				runUntilTime(s, hold.ExpiresAt-200)
				s.RequireHoldStatus(hold, schema.HoldActive)
				if checkout.Answer != nil {
					s.AwaitOutcome(checkout, schema.PriceChanged)
				}
				s.RunFor(time.Second)
				s.RequireHoldStatus(hold, schema.HoldExpired)
				s.AwaitOutcome(s.Send(newSaleCheckout(s, "timely")), schema.OK)
			})
		}
	}
}

// The leader cannot tell this from two clocks that are ahead.
func TestSlowClockAmongThreeMembersCausesNoWrongAnswer(t *testing.T) {
	runWithCorrectClocks(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Minute)
		setSale(s, getTime(s, -10*time.Second), schema.MaxTime, salePrice, schema.NoPurchaseLimit)
		members := s.ListMembers(sim.OrderGroup)
		for _, n := range members {
			n.StopProcess(false)
		}
		setClocks(s, baseOffset, members[:2]...)
		members[2].SetClock(baseOffset - time.Minute)
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Deposit, "deposit")), schema.OK)
		checkout, hold := s.Send(newSaleCheckout(s, "key")), s.NewHold("hold", 1, 600)
		hold.Cart.Lines[0] = schema.Line{SKU: s.CreateFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit), Quantity: 1}
		s.Send(hold)
		s.RunFor(2 * time.Second)
		sim.RequireEqual("whether the checkout or the hold has an answer", checkout.Answer != nil || hold.Answer != nil, false)
		sim.RequireEqual("whether the status has the clocks", hasProblem(s, "clocks_disagree"), true)
		members[3].StartProcess()
		s.AwaitOutcome(checkout, schema.OK)
		sim.RequireEqual("whether the hold has its lifetime", s.AwaitOutcome(hold, schema.OK).CreatedAt > getTime(s, -time.Second), true)
	})
}

// The same readings come from one correct clock and two that are ahead, where the decline is correct.
func TestTwoWrongClocksAmongThreeMembersDelaySaleAsExpected(t *testing.T) {
	for _, secondError := range []time.Duration{-time.Minute, -30 * time.Second, time.Minute} {
		runWithCorrectClocks(t, func(s *sim.Scenario) {
			s.RunFor(2 * time.Minute)
			setSale(s, getTime(s, -10*time.Second), schema.MaxTime, salePrice, schema.NoPurchaseLimit)
			members := s.ListMembers(sim.OrderGroup)
			for _, n := range members {
				n.StopProcess(false)
			}
			for i, clockError := range []time.Duration{0, -time.Minute, secondError} {
				members[i].SetClock(baseOffset + clockError)
			}
			code := sim.MustDecode(schema.DecodeRecord(s.Execute(newSaleCheckout(s, "key")).Body)).Code
			sim.RequireEqual("whether the outcome is OK or PriceChanged", code == schema.OK || code == schema.PriceChanged, true)
			knownissue.ExpectFailure(t, knownissue.Deterministic, code == schema.PriceChanged, "with clock errors of -1m and %v, the sale's price is declined during the sale", secondError)
		})
	}
}

// No member hears another during the outage, so the next leader starts with readings that are as old.
func TestTimestampAfterOutageDoesNotPrecedeRequest(t *testing.T) {
	runWithCorrectClocks(t, func(s *sim.Scenario) {
		hold, members := s.AwaitHold(s.NewHold("hold", 1, 5)), s.ListMembers(sim.OrderGroup)
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.ClockReading
		})
		s.CutLinks(members, members, 10*time.Second)
		s.RunFor(10 * time.Second)
		sentAt := getTime(s, 0)
		checkout, deposit := s.Send(s.NewHoldCheckout("late", hold)), s.Send(s.NewKeyed(schema.Deposit, "deposit"))
		s.RunFor(2 * time.Second) // The election ends before the readings arrive.
		s.ReleaseMessages()
		s.AwaitOutcome(checkout, schema.HoldNotActive)
		sim.RequireEqual("whether created_at precedes the request", s.AwaitOutcome(deposit, schema.OK).CreatedAt < sentAt, false)
	})
}
