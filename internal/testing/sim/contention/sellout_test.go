package contention

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const cartInterval = time.Second / 3000

func TestOverLimitCartsDoNotHoldLastUnit(t *testing.T) {
	const ownerCount = 200
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU([]byte("limited"), ownerCount+1, 1)
		for i := range ownerCount {
			s.Submit(s.NewCart(fmt.Append(nil, i), sku), time.Millisecond)
		}
		for i := range 3000 {
			s.Submit(s.NewCart(fmt.Append(nil, i%ownerCount), sku), cartInterval)
			if i == 500 {
				s.Submit(s.NewCart([]byte("eligible"), sku), 0)
			}
		}
		s.RequireAnswers(300 * time.Millisecond)
		sim.RequireEqual("the number of orders", s.OutcomeCounts[schema.OK], ownerCount+1)
	})
}

func TestBundleAcrossInventoryGroupsSellsOut(t *testing.T) {
	const orderGroupCount, skuCount, stock = 4, 4, 100
	for _, customerCount := range []int{20, 3000} {
		sim.RunScriptOnGroups(t, 4, [3]int{orderGroupCount, skuCount, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			var skus [][]byte
			for i := range layout.GroupID(skuCount) {
				skus = append(skus, s.CreateFreeSKU(s.FindName("part", orderGroupCount+i), stock, schema.NoPurchaseLimit))
			}
			for i := range 3000 {
				s.Submit(s.NewCart(fmt.Append(nil, i%customerCount), skus...), cartInterval)
			}
			s.RequireAnswers(400 * time.Millisecond)
			sim.RequireEqual("the number of orders", s.OutcomeCounts[schema.OK], stock)
		})
	}
}

func TestRefundsFromManyCoordinatorsLeaveRoomForDeclines(t *testing.T) {
	const orderGroupCount, refundCount = 16, 1200
	for _, skuCount := range []int{1, 2} {
		sim.RunScriptOnGroups(t, 2, [3]int{orderGroupCount, skuCount, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			var skus [][]byte
			for i := range layout.GroupID(skuCount) {
				skus = append(skus, s.CreateFreeSKU(s.FindName("part", orderGroupCount+i), refundCount, schema.NoPurchaseLimit))
			}
			var orders []*sim.ClientRequest
			for i := range refundCount {
				orders = append(orders, s.Submit(s.NewCart(fmt.Append(nil, i), skus...), cartInterval))
			}
			s.RunFor(time.Second)
			s.LinkDelay = 4 * time.Millisecond
			for i, order := range orders {
				record := s.AwaitOutcome(order, schema.OK)
				refund := schema.Request{Operation: schema.Refund, Owner: order.Owner, Key: []byte("refund"), Order: record.GetOrderID(), Restock: true}
				s.Submit(s.NewOwnedRequest(layout.Order, refund), 0)
				for buyer := range 2 {
					s.Submit(s.NewCart(fmt.Append(nil, "buyer", i, buyer), skus...), time.Millisecond)
				}
			}
			s.RequireAnswers(time.Second)
		})
	}
}

// Every reservation outlasts the shortest stall timeout of a queue.
func TestRefundsOnSlowLinksLeaveRoomForDeclines(t *testing.T) {
	runRefundsOnSlowLinks(t, 100*time.Millisecond, func(s *sim.Sale, _ int) { s.RequireAnswers(gateway.DefaultTimeout) })
}

func TestRefundsOnVerySlowLinksStarveDeclinesAsExpected(t *testing.T) {
	runRefundsOnSlowLinks(t, 200*time.Millisecond, func(s *sim.Sale, requestCount int) {
		s.RunFor(gateway.DefaultTimeout)
		knownissue.ExpectFailure(t, knownissue.Deterministic, s.AnsweredCount < requestCount, "%d requests got no outcome without a fault", requestCount-s.AnsweredCount)
	})
}

func runRefundsOnSlowLinks(t *testing.T, linkDelay time.Duration, check func(s *sim.Sale, requestCount int)) {
	const orderGroupCount, refundCount = 16, 400
	sim.RunScriptOnGroups(t, 2, [3]int{orderGroupCount, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU(s.FindName("part", orderGroupCount), refundCount, schema.NoPurchaseLimit)
		var orders []*sim.ClientRequest
		for i := range refundCount {
			orders = append(orders, s.Submit(s.NewCart(fmt.Append(nil, i), sku), cartInterval))
		}
		s.RunFor(time.Second)
		s.LinkDelay = linkDelay
		s.RunFor(10 * time.Second)
		for i, order := range orders {
			record := s.AwaitOutcome(order, schema.OK)
			refund := schema.Request{Operation: schema.Refund, Owner: order.Owner, Key: []byte("refund"), Order: record.GetOrderID(), Restock: true}
			s.Submit(s.NewOwnedRequest(layout.Order, refund), 0)
			for buyer := range 2 {
				s.Submit(s.NewCart(fmt.Append(nil, "buyer", i, buyer), sku), 15*time.Millisecond)
			}
		}
		check(s, 4*refundCount)
	})
}

func TestBuyersOfUnitInDoubtDelayNobodyElse(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		hot, other := s.CreateFreeSKU([]byte("hot"), 1, schema.NoPurchaseLimit), s.CreateFreeSKU([]byte("other"), sim.InitialStock, schema.NoPurchaseLimit)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem)
		})
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("first", 0), hot)), schema.OK)
		for i := range 4500 {
			s.Send(s.NewCart(s.FindName(fmt.Sprint(i), 1), hot))
			s.RunFor(cartInterval)
			if i%50 == 0 {
				s.Submit(s.NewCart(s.FindName(fmt.Sprint("other", i), 1), other), 0)
			}
		}
		s.RequireAnswers(100 * time.Millisecond)
	})
}

// The refund commits during the count, whose result must include it.
func TestSlowPurchaseCountKeepsNoReservation(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("refunded", 1)), schema.OK)
		s.SetPurchaseLimit(2)
		finishRead := s.StallNextRead(1)
		checkout := s.Send(s.NewCheckout("slow", 1))
		s.RunFor(30 * time.Millisecond)
		read := s.Send(s.NewRead(sim.InventoryGroup))
		s.RunFor(200 * time.Millisecond)
		sim.RequireEqual("whether the read of the SKU has an answer", read.Answer != nil, true)
		refund := schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte("refund"), Order: order.GetOrderID()}
		s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, refund)), schema.OK)
		finishRead()
		s.AwaitOutcome(checkout, schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("last", 1)), schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("excess", 1)), schema.PurchaseLimitExceeded)
	})
}

// The vote that queues the small cart also declines the large one, whose new attempt makes the small one yield.
func TestVoteThatDeclinesCustomersOtherCartDecidesItsAttemptOnce(t *testing.T) {
	const otherGroup, victimGroup, skuGroup = 0, 1, 2
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku, victim := s.CreateFreeSKU([]byte("scarce"), 10, schema.NoPurchaseLimit), s.FindName("victim", victimGroup)
		s.Execute(s.NewRequest(layout.Order, layout.HashSlot(victim), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: victim}}}))
		sendCart := func(customer []byte, quantity int64) *sim.ClientRequest {
			cart := s.NewCart(customer, sku)
			cart.Cart.Lines[0].Quantity = quantity
			if bytes.Equal(customer, victim) {
				cart.Cart.Payment = schema.Payment{}
			}
			return s.Submit(cart, 25*time.Millisecond)
		}
		isCommit := func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(otherGroup) && m.To.Port == message.GetGroupPort(skuGroup) && sim.HasItem(m, commit.CommitItem)
		}
		isVictimBatch := func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(victimGroup) && m.To.Port == message.GetGroupPort(skuGroup)
		}
		isCommitOrVictimBatch := func(m message.Message) bool { return isCommit(m) || isVictimBatch(m) }
		release := func(isMatch func(message.Message) bool) {
			kept := slices.DeleteFunc(slices.Clone(s.Held), isMatch)
			s.Held = slices.DeleteFunc(s.Held, func(m message.Message) bool { return !isMatch(m) })
			s.ReleaseMessages()
			s.Held = kept
			s.HoldMessages(isCommitOrVictimBatch)
			s.RunFor(15 * time.Millisecond)
		}
		s.HoldMessages(isCommit)
		sendCart(s.FindName("first", otherGroup), 3)
		large := sendCart(victim, 8)
		s.HoldMessages(isCommitOrVictimBatch)
		for _, n := range s.ListMembers(victimGroup) { // The abort of the large cart stays unapplied.
			n.BlockActors(85*time.Millisecond, message.LogPort)
		}
		small := sendCart(victim, 3)
		release(isCommit)
		sendCart(s.FindName("second", otherGroup), 5)
		release(isVictimBatch)
		s.ReleaseMessages()
		s.AwaitOutcome(large, schema.OutOfStock)
		s.AwaitOutcome(small, schema.OutOfStock)
		s.RunFor(time.Second)
	})
}

func TestCartsOfMixedSizesCommitOnceAtSellOut(t *testing.T) {
	const saleCount, cartCount, customerCount, stock = 60, 60, 16, 60
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		var accounts []schema.Row
		for i := range customerCount {
			accounts = append(accounts, schema.Row{Name: fmt.Append(nil, i)})
		}
		s.Execute(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: accounts}))
		s.LinkDelay = 2 * time.Millisecond
		for i := range saleCount {
			sku := s.CreateFreeSKU(fmt.Append(nil, "sale-", i), stock, schema.NoPurchaseLimit)
			var carts []*sim.ClientRequest
			for range cartCount {
				cart := s.NewCart(fmt.Append(nil, s.Random.IntN(customerCount)), sku)
				cart.Cart.Lines[0].Quantity = 1 + s.Random.Int64N(8)
				if s.DrawChance(80) {
					cart.Cart.Payment = schema.Payment{}
				}
				carts = append(carts, s.Submit(cart, s.DrawDuration(2*time.Millisecond)))
			}
			s.RequireAnswers(time.Second)
			remainingStock, smallestDeclined := int64(stock), int64(stock)
			for _, cart := range carts {
				if quantity := cart.Cart.Lines[0].Quantity; sim.MustDecode(schema.DecodeRecord(cart.Answer.Response.Body)).Code == schema.OK {
					remainingStock -= quantity
				} else {
					smallestDeclined = min(smallestDeclined, quantity)
				}
			}
			row := sim.DecodeRowState(s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku})))
			sim.RequireEqual("the stock", row.Quantity, remainingStock)
			sim.RequireEqual("whether a declined cart would have fitted", smallestDeclined <= remainingStock, false)
		}
	})
}

func TestBatchOfSoldOutAndContendedCartsPreparesConcurrently(t *testing.T) {
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		s.CreateSoldOutSKU()
		contended := s.CreateFreeSKU([]byte("contended"), 1000, schema.NoPurchaseLimit)
		for range 2 {
			cart := s.NewCart([]byte("wholesaler"), contended)
			cart.Cart.Lines[0].Quantity = 600
			s.Submit(cart, 0)
		}
		s.RequireAnswers(200 * time.Millisecond)
		for i := range 400 {
			cart := s.NewCheckout(fmt.Sprint(i), 1)
			cart.Cart.Lines[0] = []schema.Line{sim.ScarceLine, {SKU: contended, Quantity: 1}}[i%2]
			s.Submit(cart, 0)
		}
		s.RequireAnswers(200 * time.Millisecond)
	})
}

func TestCustomersCardCartsRunConcurrentlyAfterContention(t *testing.T) {
	const cartCount = 400
	for _, isRestocked := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			sku, reseller := s.CreateFreeSKU([]byte("scarce"), cartCount, schema.NoPurchaseLimit), s.FindName("reseller", 1)
			s.HoldMessages(func(m message.Message) bool {
				hasDecision := sim.HasItem(m, commit.CommitItem) || sim.HasItem(m, commit.AbortItem)
				return m.From.Port == message.GetGroupPort(0) && m.To.Port == message.GetGroupPort(2) && !sim.HasItem(m, commit.PrepareItem) && hasDecision
			})
			blocker := s.NewCart(s.FindName("blocker", 0), sku)
			blocker.Cart.Lines[0].Quantity = cartCount
			if isRestocked {
				blocker.Cart.Payment = schema.Payment{} // It has no account, so its reservation aborts.
			}
			s.Await(s.Send(blocker))
			for range cartCount {
				s.Submit(s.NewCart(reseller, sku), 0)
			}
			s.RunFor(300 * time.Millisecond)
			sim.RequireEqual("the number of answers during the contention", s.AnsweredCount, 0)
			readCount := 0
			s.GetLeader(1).Process.Stores[1].ShouldDefer = func() bool {
				readCount++
				return false
			}
			s.ReleaseMessages()
			// A copy that crosses its answer looks up the stored outcome, which would count as a search.
			s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.Requests) }
			s.RequireAnswers(600 * time.Millisecond)
			sim.RequireEqual("the number of searches of the customer's orders", readCount, 0)
		})
	}
}

// The carts wait for exclusive attempts, so their last payment votes precede the use of one's authorization.
func TestShortageOfWaitingCardCartsReportsUsedAuthorization(t *testing.T) {
	const cartCount = 100
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku, other := s.CreateFreeSKU([]byte("scarce"), 1, schema.NoPurchaseLimit), s.CreateFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem) && m.To.Port == message.GetGroupPort(2)
		})
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("blocker", 0), sku)), schema.OK)
		reseller := s.FindName("reseller", 1)
		var last *sim.ClientRequest
		for range cartCount {
			last = s.Submit(s.NewCart(reseller, sku), 0)
		}
		s.RunFor(300 * time.Millisecond)
		reuse := s.NewCart(reseller, other)
		reuse.Cart.Payment = last.Cart.Payment
		s.AwaitOutcome(s.Send(reuse), schema.OK)
		s.ReleaseMessages()
		s.AwaitOutcome(last, schema.AuthorizationUsed)
		s.RequireAnswers(2 * time.Second)
		sim.RequireEqual("the number of shortages", s.OutcomeCounts[schema.OutOfStock], cartCount-1)
	})
}

// A burst makes the waits for the accessory time out too, so both SKUs appear stalled. A customer's second cart makes the first one yield.
func TestBundlesBehindUnitInDoubtReserveNoOtherSKU(t *testing.T) {
	for _, load := range []struct{ burstSize, cartsPerCustomer, firstMeasuredIndex int }{{0, 1, 600}, {300, 1, 1400}, {0, 2, 1400}} {
		sim.RunScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			accessory, hot := s.CreateFreeSKU(s.FindName("accessory", 2), 50, schema.NoPurchaseLimit), s.CreateFreeSKU(s.FindName("hot", 3), 1, schema.NoPurchaseLimit)
			s.HoldMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem)
			})
			s.AwaitOutcome(s.Send(s.NewCart(s.FindName("first", 0), hot)), schema.OK)
			for i := range load.burstSize {
				s.Send(s.NewCart(s.FindName(fmt.Sprint("burst", i), 1), accessory, hot))
			}
			for i := range load.firstMeasuredIndex + 400 {
				for range load.cartsPerCustomer {
					s.Send(s.NewCart(s.FindName(fmt.Sprint(i), 1), accessory, hot))
				}
				s.RunFor(5 * time.Millisecond)
				if i >= load.firstMeasuredIndex && i%20 == 0 {
					s.Submit(s.NewCart(s.FindName(fmt.Sprint("other", i), 1), accessory), 0)
				}
			}
			s.RequireAnswers(100 * time.Millisecond)
		})
	}
}

// restockAfterLostCoordinator stops order group 1 during a sell-out, and returns the SKU. If isLeaderLost, its leader fails after delay.
func restockAfterLostCoordinator(s *sim.Sale, delay time.Duration, isLeaderLost bool) []byte {
	const lostGroup, skuGroup = 1, 2
	sku := s.CreateFreeSKU(s.FindName("scarce", 0), 1, schema.NoPurchaseLimit) // Group 0 coordinates its restock.
	s.GetLeader(lostGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Decisions: true})
	for i := range 10 {
		s.Send(s.NewCart(s.FindName(fmt.Sprint(i), lostGroup), sku))
	}
	s.RunFor(100 * time.Millisecond)
	for _, n := range s.ListMembers(lostGroup) {
		n.StopProcess(false)
	}
	s.RunFor(delay)
	if isLeaderLost {
		s.GetLeader(skuGroup).StopProcess(true)
		s.RunFor(time.Second)
	}
	restock := schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte("restock"), Amount: 5}
	s.AwaitOutcome(s.Send(s.NewRequest(layout.Order, layout.HashSlot(sku), restock)), schema.OK)
	return sku
}

func TestQueuedPreparesOfLostCoordinatorTakeNoRestock(t *testing.T) {
	for _, isLeaderLost := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			sku := restockAfterLostCoordinator(s, 3*time.Second, isLeaderLost)
			s.Submit(s.NewCart(s.FindName("buyer", 0), sku), 0)
			s.RequireAnswers(200 * time.Millisecond)
		})
	}
}

// All but a customer's last cart yield, so they leave the SKU's queue before the credits that it delays.
func TestBatchesOfFewCustomersAreDeclinedDuringRestocks(t *testing.T) {
	const cartCount, customerCount, restockerCount = 600, 2, 6
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		sku := s.CreateFreeSKU([]byte("scarce"), 1, schema.NoPurchaseLimit)
		s.LinkDelay = 4 * time.Millisecond
		var sendRestock func(*sim.Call)
		sendRestock = func(*sim.Call) {
			restock := schema.Request{Operation: schema.Adjustment, Owner: sku, Key: fmt.Append(nil, len(s.History.Requests)), Amount: 1}
			s.Send(s.NewOwnedRequest(layout.Order, restock)).OnAnswer = sendRestock
		}
		for range restockerCount {
			sendRestock(nil)
			s.RunFor(7 * time.Millisecond)
		}
		for i := range cartCount {
			s.Submit(s.NewCart(fmt.Append(nil, i%customerCount), sku), 0)
		}
		s.RequireAnswers(time.Second)
	})
}

func TestCartsOverLimitOfOtherGroupDoNotHoldLastUnit(t *testing.T) {
	const ownerCount = 600
	for hotGroup := range layout.GroupID(2) {
		sim.RunScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			hot := s.CreateFreeSKU(s.FindName("hot", 1+hotGroup), 1, schema.NoPurchaseLimit)
			limited := s.CreateFreeSKU(s.FindName("limited", 2-hotGroup), 2*ownerCount, 1)
			for i := range ownerCount {
				s.Submit(s.NewCart(fmt.Append(nil, i), limited), cartInterval)
			}
			for i := range ownerCount {
				s.Submit(s.NewCart(fmt.Append(nil, i), hot, limited), time.Millisecond)
			}
			s.Submit(s.NewCart([]byte("eligible"), hot), 0)
			s.RequireAnswers(300 * time.Millisecond)
			sim.RequireEqual("the number of orders", s.OutcomeCounts[schema.OK], ownerCount+1)
		})
	}
}

// Carts without an account would take the last unit in turn for as long as they prepared it before their payment.
func TestUnfundedCartsLeaveQueueAfterItsStall(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		accessory, hot := s.CreateFreeSKU(s.FindName("accessory", 2), sim.InitialStock, schema.NoPurchaseLimit), s.CreateFreeSKU(s.FindName("hot", 3), 1, schema.NoPurchaseLimit)
		newUnfundedCart := func(index int, group layout.GroupID) *sim.ClientRequest {
			cart := s.NewCart(s.FindName(fmt.Sprint(index), group), accessory, hot)
			cart.Cart.Payment = schema.Payment{}
			return cart
		}
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.AbortItem) && !sim.IsBatchFor(m, s.Layout.ListGroups(layout.Payment)[0].ID)
		})
		s.Await(s.Send(newUnfundedCart(0, 0)))
		waiting := s.Send(s.NewCart(s.FindName("waiting", 1), hot))
		for i := range 2000 {
			if i == 700 {
				s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: waiting.Owner, Key: waiting.Key})), schema.Cancelled)
				s.ReleaseMessages()
			}
			s.Send(newUnfundedCart(i, 1))
			s.RunFor(2 * time.Millisecond)
		}
		s.Submit(s.NewCart([]byte("eligible"), hot), 0)
		s.RequireAnswers(200 * time.Millisecond)
	})
}

func TestOverLimitCartsAreDeclinedWithoutTheirFunds(t *testing.T) {
	const cartCount = 200
	sim.RunScript(t, func(base *sim.Scenario) {
		s := sim.NewSale(base)
		s.SetPurchaseLimit(1)
		s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		withdrawal := s.NewKeyed(schema.Withdrawal, "withdrawal")
		withdrawal.Amount = sim.InitialBalance - 2*sim.UnitPrice
		s.AwaitOutcome(s.Send(withdrawal), schema.OK)
		for i := range cartCount {
			s.Submit(s.NewCheckout(fmt.Sprint(i), 1), 0)
		}
		s.RequireAnswers(200 * time.Millisecond)
		sim.RequireEqual("the number of declines", s.OutcomeCounts[schema.PurchaseLimitExceeded], cartCount)
	})
}

// Each cart can reserve the funds or the authorization that all the others need.
func TestCartsWithContendedPaymentAreDeclinedConcurrently(t *testing.T) {
	const cartCount = 300
	for _, isCard := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *sim.Scenario) {
			s := sim.NewSale(base)
			sku, customer := []byte("scarce"), s.FindName("reseller", 1)
			s.Execute(s.NewSKUCreation(schema.Row{Name: sku, Quantity: 1, Price: 1, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
			s.Execute(s.NewRequest(layout.Order, layout.HashSlot(customer), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: customer, Quantity: 1}}}))
			s.HoldMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && sim.HasItem(m, commit.CommitItem) && m.To.Port == message.GetGroupPort(2)
			})
			blocker := s.NewCart(s.FindName("blocker", 0), sku)
			blocker.Cart.Lines[0].UnitPrice = 1
			s.AwaitOutcome(s.Send(blocker), schema.OK)
			for range cartCount {
				cart := s.NewCart(customer, sku)
				cart.Cart.Lines[0].UnitPrice, cart.Cart.Payment.Authorization = 1, []byte("shared")
				if !isCard {
					cart.Cart.Payment = schema.Payment{}
				}
				s.Submit(cart, 0)
			}
			s.RunFor(100 * time.Millisecond)
			sim.RequireEqual("the number of answers during the contention", s.AnsweredCount, 0)
			s.ReleaseMessages()
			s.RequireAnswers(500 * time.Millisecond)
			sim.RequireEqual("the number of shortages", s.OutcomeCounts[schema.OutOfStock], cartCount)
		})
	}
}
