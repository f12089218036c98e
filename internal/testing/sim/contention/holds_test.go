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

func newHold(s *sim.Sale, customer []byte, seconds int64, skus ...[]byte) *sim.ClientRequest {
	r := s.NewCart(customer, skus...)
	r.Operation, r.Amount, r.Cart.Payment = schema.Hold, seconds, schema.Payment{}
	return r
}

func TestCustomersWaitingCartsDoNotDelayItsHolds(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		hot, other := s.CreateFreeSKU([]byte("hot"), 1, schema.NoPurchaseLimit), s.CreateFreeSKU([]byte("other"), 10, schema.NoPurchaseLimit)
		customer := s.FindName("customer", 1)
		var holds []schema.HoldView
		for range 6 {
			holds = append(holds, s.AwaitHold(newHold(s, customer, 600, other)))
		}
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem)
		})
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("first", 0), hot)), schema.OK)
		s.Send(s.NewCart(customer, hot))
		s.Send(s.NewCart(customer, hot))
		for i, hold := range holds {
			s.RunFor(400 * time.Millisecond)
			end := s.NewRelease(hold)
			if i%2 == 0 {
				end = s.NewHoldCheckout(fmt.Sprint("order-", i), hold)
				end.Cart.Payment = schema.Payment{Authorization: end.Key, Amount: 1}
			}
			s.Submit(end, 0)
		}
		s.RequireAnswers(150 * time.Millisecond)
	})
}

func TestHoldsOfSeveralSoldOutSKUsExpireOnTime(t *testing.T) {
	const skuCount, holdCount = 4, 2500
	sim.RunScriptOnGroups(t, 2, [3]int{2, skuCount, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		var skus [][]byte
		for i := range layout.GroupID(skuCount) {
			skus = append(skus, s.CreateFreeSKU(s.FindName("part", 2+i), 120, schema.NoPurchaseLimit))
		}
		s.LinkDelay = 20 * time.Millisecond
		s.RunFor(3 * time.Second)
		for i := range holdCount {
			var lines [][]byte
			for _, index := range s.Random.Perm(skuCount)[:1+s.Random.IntN(3)] {
				lines = append(lines, skus[index])
			}
			s.Submit(newHold(s, fmt.Append(nil, i), 3, lines...), 5*time.Millisecond)
		}
		s.RunFor(7 * time.Second)
		var expiryCount, lateCount uint64
		for group := range layout.GroupID(2) {
			status := s.GetLeader(group).GetStatus(group)
			expiryCount, lateCount = expiryCount+status.ExpiredHolds, lateCount+status.LateExpiries
		}
		sim.RequireEqual("whether 95% of the holds have an outcome", s.AnsweredCount >= holdCount*95/100, true)
		sim.RequireEqual("whether units were held repeatedly", expiryCount > 200, true)
		sim.RequireEqual("the number of late expiries", lateCount, 0)
	})
}
