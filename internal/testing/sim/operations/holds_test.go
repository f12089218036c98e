package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func stopGroup(s *sim.Scenario, group layout.GroupID) {
	for _, n := range s.ListMembers(group) {
		n.StopProcess(false)
	}
}

func TestConcurrentHoldsStopAtTheCustomersLimit(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		first := s.AwaitHold(s.NewHold("first", 1, 600))
		var holds []*sim.ClientRequest
		for i := range schema.MaxActiveHoldCount + 9 {
			holds = append(holds, s.Send(s.NewHold(fmt.Sprint("hold-", i), 1, 600)))
		}
		codeCounts := map[schema.Code]int{}
		for _, hold := range holds {
			codeCounts[sim.MustDecode(schema.DecodeRecord(s.Await(hold).Body)).Code]++
		}
		sim.RequireEqual("the outcomes", fmt.Sprint(codeCounts), "map[ok:99 limit_exceeded:10]")
		s.AwaitOutcome(s.Send(s.NewHoldCheckout("order", first)), schema.OK)
		s.AwaitHold(s.NewHold("last", 1, 600))
		s.RequireStock(sim.InitialStock - 101)
	})
}

func TestHoldIsBoughtWhileInventoryIsDown(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 600))
		stopGroup(s, sim.InventoryGroup)
		s.AwaitOutcome(s.Send(s.NewHoldCheckout("order", hold)), schema.OK)
		s.RequireHoldStatus(hold, schema.HoldUsed)
		s.RequireSold(3)
	})
}

// A decline before the expiry's record would contradict the read that follows it.
func TestDueHoldIsNeitherBoughtNorDeclinedUntilItsUnitsReturn(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 1))
		stopGroup(s, sim.InventoryGroup)
		s.RunFor(5 * time.Second)
		checkout := s.NewHoldCheckout("order", hold)
		s.SendUntilAnswered(checkout)
		s.RunFor(2 * time.Second)
		sim.RequireEqual("whether the checkout has an answer", checkout.Answer != nil, false)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.HealFaults()
		s.AwaitOutcome(checkout, schema.HoldNotActive)
		s.RequireHoldStatus(hold, schema.HoldExpired)
		s.RequireSold(0)
	})
}

func TestCheckoutThatIsRetriedBeyondTheExpiryIsDeclined(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 1))
		s.RunFor(500 * time.Millisecond)
		s.Network.Intercept = sim.IsPaymentVote
		checkout := s.Send(s.NewHoldCheckout("order", hold))
		s.RunFor(sim.AttemptTimeout + 100*time.Millisecond)
		s.Network.Intercept = nil
		s.AwaitOutcome(checkout, schema.HoldNotActive)
		s.RequireSold(0)
	})
}

func TestManyHoldsExpireOnTimeAfterFailover(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		var responses []func() schema.Response
		for i := range sim.InitialStock {
			hold := schema.Request{Operation: schema.Hold, Owner: fmt.Append(nil, i), Key: []byte("key"), Cart: schema.Cart{Lines: []schema.Line{sim.AvailableLine}}, Amount: 5}
			responses = append(responses, s.SubmitAt(s.Client, sim.OrderGroup, hold))
		}
		startedAt := s.Now
		for _, getResponse := range responses {
			sim.RequireEqual("the code of a hold", getResponse().Code, schema.OK)
		}
		heldAt := s.Now
		s.GetLeader(sim.OrderGroup).StopProcess(false)
		s.RunFor(startedAt + 4900*time.Millisecond - s.Now)
		s.RequireStock(0)
		s.RunFor(heldAt + 6*time.Second - s.Now)
		s.RequireStock(sim.InitialStock)
	})
}

func TestExpiriesOfBurstAreOnTimeOverSlowLinks(t *testing.T) {
	const holdCount = 8000
	sim.RunScript(t, func(s *sim.Scenario) {
		s.AdjustStock(sim.SKUName, "restock", holdCount)
		for first := 0; first < holdCount; first += 1000 {
			var responses []func() schema.Response
			for i := first; i < first+1000; i++ {
				hold := schema.Request{Operation: schema.Hold, Owner: fmt.Append(nil, i), Key: []byte("key"), Cart: schema.Cart{Lines: []schema.Line{sim.AvailableLine}}, Amount: 3}
				responses = append(responses, s.SubmitAt(s.Client, sim.OrderGroup, hold))
			}
			for _, getResponse := range responses {
				sim.RequireEqual("the code of a hold", getResponse().Code, schema.OK)
			}
		}
		s.LinkDelay = 30 * time.Millisecond
		var announcements []bool
		for range 500 {
			announcements = append(announcements, s.GetLeader(sim.OrderGroup).ExpectsBurst(sim.OrderGroup))
			s.RunFor(10 * time.Millisecond)
		}
		sim.RequireEqual("ExpectsBurst before, during and after", [3]bool{announcements[0], slices.Contains(announcements, true), announcements[499]}, [3]bool{false, true, false})
		status := s.GetLeader(sim.OrderGroup).GetStatus(sim.OrderGroup)
		sim.RequireEqual("the numbers of expiries and late ones", [2]uint64{status.ExpiredHolds, status.LateExpiries}, [2]uint64{holdCount, 0})
	})
}

func TestStatusCountsLateExpiries(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.AwaitHold(s.NewHold("timely", 1, 1))
		s.AwaitOutcome(s.Send(s.NewRelease(s.AwaitHold(s.NewHold("released", 1, 600)))), schema.OK)
		s.RunFor(2 * time.Second)
		late := s.AwaitHold(s.NewHold("late", 1, 1))
		stopGroup(s, sim.InventoryGroup)
		s.RunFor(2 * time.Second)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(time.Second)
		s.RequireHoldStatus(late, schema.HoldExpired)
		status := s.GetLeader(sim.OrderGroup).GetStatus(sim.OrderGroup)
		sim.RequireEqual("the numbers of expiries and late ones", [2]uint64{status.ExpiredHolds, status.LateExpiries}, [2]uint64{2, 1})
	})
}

func TestHoldEndsAlthoughStockIsFull(t *testing.T) {
	for _, expected := range []schema.HoldStatus{schema.HoldReleased, schema.HoldExpired} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			other := schema.Row{Name: []byte("other"), Quantity: 1, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
			s.Execute(s.NewSKUCreation(other))
			request := s.NewHold("hold", 3, 2)
			request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: other.Name, Quantity: 1})
			hold := s.AwaitHold(request)
			s.AdjustStock(other.Name, "fill", schema.MaxAmount)
			if expected == schema.HoldReleased {
				s.AwaitOutcome(s.Send(s.NewRelease(hold)), schema.OK)
			} else {
				s.RunFor(3 * time.Second)
			}
			s.RequireHoldStatus(hold, expected)
			s.RequireStock(sim.InitialStock)
			s.AwaitOutcome(s.Send(s.NewHoldCheckout("order", hold)), schema.HoldNotActive)
			s.AwaitOutcome(s.Send(s.NewRelease(hold)), schema.OK)
		})
	}
}

func TestExpiryWaitsForStoppedWrites(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 3, 1))
		stopped := s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StopWrites})
		s.RunFor(2 * time.Second)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.ResumeWrites, Number: stopped.ModeVersion})
		s.RunFor(time.Second)
		s.RequireHoldStatus(hold, schema.HoldExpired)
	})
}

func TestSteadyExpiriesDoNotStarveFailedOne(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		other := schema.Row{Name: []byte("other"), Quantity: sim.InitialStock, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
		s.Execute(s.NewSKUCreation(other))
		blocked := s.AwaitHold(s.NewHold("hold", 1, 3))
		s.AdjustStock(sim.SKUName, "fill", schema.MaxAmount-sim.InitialStock+1) // Its first expiry fails.

		for i := range 600 { // They expire from the second 2 to the second 5, one every 5 ms.
			cart := schema.Cart{Lines: []schema.Line{{SKU: other.Name, Quantity: 1}}}
			s.Schedule(time.Duration(i)*5*time.Millisecond, func() {
				s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.Hold, Owner: fmt.Append(nil, i), Key: []byte("key"), Cart: cart, Amount: 2})
			})
		}
		s.RunFor(4 * time.Second)
		s.RequireHoldStatus(blocked, schema.HoldExpired)
	})
}

func TestEndOfHoldIsHiddenUntilWitnessed(t *testing.T) {
	for _, expected := range []schema.HoldStatus{schema.HoldReleased, schema.HoldExpired} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			hold := s.AwaitHold(s.NewHold("hold", 3, 1))
			s.RunFor(900 * time.Millisecond)
			s.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, sim.PaymentGroup) }
			if expected == schema.HoldExpired {
				s.RunFor(200 * time.Millisecond)
			}
			requests := []*sim.ClientRequest{s.Send(s.NewRelease(hold))}
			s.RunFor(50 * time.Millisecond)
			requests = append(requests, s.Send(s.NewHoldRead(hold.ID)), s.Send(s.NewRead(sim.InventoryGroup)), s.Send(s.NewHoldCheckout("order", hold)))
			s.RunFor(2 * time.Second)
			for _, r := range requests {
				sim.RequireEqual("whether "+r.String()+" was revealed before it was witnessed", r.Answer != nil, false)
			}
			s.Network.Intercept = nil
			s.RequireHoldStatus(hold, expected)
			s.RequireSold(0)
		})
	}
}

func TestTwoWrongClocksNeitherOpenSaleNorExpireHold(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 1, 20))
		heldAt := s.Now
		sale := &schema.Sale{Interval: schema.Interval{StartsAt: hold.ExpiresAt, EndsAt: schema.MaxTime}, Price: 1, PurchaseLimit: schema.NoPurchaseLimit}
		s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasSale: true, Sale: sale}}))
		wrong := s.ListMembers(sim.OrderGroup)[:2]
		for _, n := range s.ListMembers(sim.OrderGroup) {
			offset := time.UnixMilli(hold.CreatedAt).Sub(s.GetTrueTime().Add(heldAt - s.Now))
			if slices.Contains(wrong, n) {
				offset = 48 * time.Hour
			}
			n.SetClock(offset)
		}
		s.RunUntil("a leader with a wrong clock", func() bool { return s.IsSettled() && slices.Contains(wrong, s.GetLeader(sim.OrderGroup)) })
		s.RunFor(heldAt + 19500*time.Millisecond - s.Now)
		s.RequireHoldStatus(hold, schema.HoldActive)
		s.AwaitOutcome(s.Send(s.NewCheckout("before", 1)), schema.OK)
		s.RunFor(time.Second)
		s.RequireHoldStatus(hold, schema.HoldExpired)
		s.AwaitOutcome(s.Send(s.NewCheckout("during", 1)), schema.PriceChanged)
	})
}
