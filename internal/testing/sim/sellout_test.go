package sim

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
)

// sale sends each request once, and counts the outcomes of checkouts.
type sale struct {
	*scenario
	sentCount, answeredCount int
	outcomeCounts            map[schema.Code]int
	highestLatency           time.Duration
}

func newSale(s *scenario) *sale {
	s.checkpointLogBytes = 1 << 30
	s.restartNodes(false, s.nodes...)
	s.healAndSettle()
	s.runFor(5 * time.Second) // The leaderships move to the preferred members.
	return &sale{scenario: s, outcomeCounts: map[schema.Code]int{}}
}

// findName returns a name that group owns.
func (s *scenario) findName(prefix string, group layout.GroupID) []byte {
	for i := 0; ; i++ {
		if name := fmt.Append(nil, prefix, "-", i); s.layout.FindGroup(s.layout.Groups[group].Kind, layout.HashSlot(name)) == group {
			return name
		}
	}
}

// newCart returns a card checkout of one unit of each free SKU.
func (s *scenario) newCart(customer []byte, skus ...[]byte) *request {
	key := fmt.Append(nil, len(s.history.requests))
	cart := schema.Cart{Payment: schema.Payment{Authorization: key, Amount: 1}}
	for _, sku := range skus {
		cart.Lines = append(cart.Lines, schema.Line{SKU: sku, Quantity: 1})
	}
	return s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: customer, Key: key, Cart: cart})
}

func (s *scenario) createFreeSKU(name []byte, stock, purchaseLimit int64) []byte {
	s.execute(s.newSKUCreation(schema.Row{Name: name, Quantity: stock, PurchaseLimit: purchaseLimit, OnSale: true}))
	return name
}

func (s *sale) submit(r *request, pause time.Duration) *request {
	sentAt := s.now
	s.sentCount++
	r.onAnswer = func(c *call) {
		s.answeredCount++
		s.highestLatency = max(s.highestLatency, s.now-sentAt)
		if r.Operation == schema.Checkout {
			s.outcomeCounts[mustDecode(schema.DecodeRecord(c.response.Body)).Code]++
		}
	}
	s.send(r)
	s.runFor(pause)
	return r
}

// requireAnswers takes a limit in simulated time that is below the load's duration, so contention must end during the load.
func (s *sale) requireAnswers(maxLatency time.Duration) {
	s.runFor(maxLatency)
	requireEqual("the number of answers", s.answeredCount, s.sentCount)
	if s.highestLatency > maxLatency {
		failf("slow answer: a request waited %v, expected at most %v", s.highestLatency, maxLatency)
	}
}

const cartInterval = time.Second / 3000

func TestOverLimitCartsDoNotHoldLastUnit(t *testing.T) {
	const ownerCount = 200
	runScript(t, func(base *scenario) {
		s := newSale(base)
		sku := s.createFreeSKU([]byte("limited"), ownerCount+1, 1)
		for i := range ownerCount {
			s.submit(s.newCart(fmt.Append(nil, i), sku), time.Millisecond)
		}
		for i := range 3000 {
			s.submit(s.newCart(fmt.Append(nil, i%ownerCount), sku), cartInterval)
			if i == 500 {
				s.submit(s.newCart([]byte("eligible"), sku), 0)
			}
		}
		s.requireAnswers(300 * time.Millisecond)
		requireEqual("the number of orders", s.outcomeCounts[schema.OK], ownerCount+1)
	})
}

func TestBundleAcrossInventoryGroupsSellsOut(t *testing.T) {
	const orderGroupCount, skuCount, stock = 4, 4, 100
	for _, customerCount := range []int{20, 3000} {
		runScriptOnGroups(t, 4, [3]int{orderGroupCount, skuCount, 1}, func(base *scenario) {
			s := newSale(base)
			var skus [][]byte
			for i := range layout.GroupID(skuCount) {
				skus = append(skus, s.createFreeSKU(s.findName("part", orderGroupCount+i), stock, schema.NoPurchaseLimit))
			}
			for i := range 3000 {
				s.submit(s.newCart(fmt.Append(nil, i%customerCount), skus...), cartInterval)
			}
			s.requireAnswers(400 * time.Millisecond)
			requireEqual("the number of orders", s.outcomeCounts[schema.OK], stock)
		})
	}
}

func TestRefundsFromManyCoordinatorsLeaveRoomForDeclines(t *testing.T) {
	const orderGroupCount, refundCount = 16, 1200
	for _, skuCount := range []int{1, 2} {
		runScriptOnGroups(t, 2, [3]int{orderGroupCount, skuCount, 1}, func(base *scenario) {
			s := newSale(base)
			var skus [][]byte
			for i := range layout.GroupID(skuCount) {
				skus = append(skus, s.createFreeSKU(s.findName("part", orderGroupCount+i), refundCount, schema.NoPurchaseLimit))
			}
			var orders []*request
			for i := range refundCount {
				orders = append(orders, s.submit(s.newCart(fmt.Append(nil, i), skus...), cartInterval))
			}
			s.runFor(time.Second)
			s.linkDelay = 4 * time.Millisecond
			for i, order := range orders {
				record := s.awaitOutcome(order, schema.OK)
				refund := schema.Request{Operation: schema.Refund, Owner: order.Owner, Key: []byte("refund"), Order: record.GetOrderID(), Restock: true}
				s.submit(s.newOwnedRequest(layout.Order, refund), 0)
				for buyer := range 2 {
					s.submit(s.newCart(fmt.Append(nil, "buyer", i, buyer), skus...), time.Millisecond)
				}
			}
			s.requireAnswers(time.Second)
		})
	}
}

// Every reservation outlasts the shortest stall timeout of a queue.
func TestRefundsOnSlowLinksLeaveRoomForDeclines(t *testing.T) {
	const orderGroupCount, refundCount = 16, 400
	runScriptOnGroups(t, 2, [3]int{orderGroupCount, 1, 1}, func(base *scenario) {
		s := newSale(base)
		sku := s.createFreeSKU(s.findName("part", orderGroupCount), refundCount, schema.NoPurchaseLimit)
		var orders []*request
		for i := range refundCount {
			orders = append(orders, s.submit(s.newCart(fmt.Append(nil, i), sku), cartInterval))
		}
		s.runFor(time.Second)
		s.linkDelay = 100 * time.Millisecond
		s.runFor(10 * time.Second)
		for i, order := range orders {
			record := s.awaitOutcome(order, schema.OK)
			refund := schema.Request{Operation: schema.Refund, Owner: order.Owner, Key: []byte("refund"), Order: record.GetOrderID(), Restock: true}
			s.submit(s.newOwnedRequest(layout.Order, refund), 0)
			for buyer := range 2 {
				s.submit(s.newCart(fmt.Append(nil, "buyer", i, buyer), sku), 15*time.Millisecond)
			}
		}
		s.requireAnswers(gateway.DefaultTimeout)
	})
}

func TestBuyersOfUnitInDoubtDelayNobodyElse(t *testing.T) {
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
		s := newSale(base)
		hot, other := s.createFreeSKU([]byte("hot"), 1, schema.NoPurchaseLimit), s.createFreeSKU([]byte("other"), initialStock, schema.NoPurchaseLimit)
		s.holdMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && hasItem(m, commit.CommitItem)
		})
		s.awaitOutcome(s.send(s.newCart(s.findName("first", 0), hot)), schema.OK)
		for i := range 4500 {
			s.send(s.newCart(s.findName(fmt.Sprint(i), 1), hot))
			s.runFor(cartInterval)
			if i%50 == 0 {
				s.submit(s.newCart(s.findName(fmt.Sprint("other", i), 1), other), 0)
			}
		}
		s.requireAnswers(100 * time.Millisecond)
	})
}

// The refund commits during the count, whose result must include it.
func TestSlowPurchaseCountKeepsNoReservation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		order := s.awaitOutcome(s.send(s.newCheckout("refunded", 1)), schema.OK)
		s.setPurchaseLimit(2)
		finishRead := s.stallNextRead(1)
		checkout := s.send(s.newCheckout("slow", 1))
		s.runFor(30 * time.Millisecond)
		read := s.send(s.newRead(inventoryGroup))
		s.runFor(200 * time.Millisecond)
		requireEqual("whether the read of the SKU has an answer", read.answer != nil, true)
		refund := schema.Request{Operation: schema.Refund, Owner: customerName, Key: []byte("refund"), Order: order.GetOrderID()}
		s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, refund)), schema.OK)
		finishRead()
		s.awaitOutcome(checkout, schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("last", 1)), schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("excess", 1)), schema.PurchaseLimitExceeded)
	})
}

// The vote that queues the small cart also declines the large one, whose new attempt makes the small one yield.
func TestVoteThatDeclinesCustomersOtherCartDecidesItsAttemptOnce(t *testing.T) {
	const otherGroup, victimGroup, skuGroup = 0, 1, 2
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
		s := newSale(base)
		sku, victim := s.createFreeSKU([]byte("scarce"), 10, schema.NoPurchaseLimit), s.findName("victim", victimGroup)
		s.execute(s.newRequest(layout.Order, layout.HashSlot(victim), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: victim}}}))
		sendCart := func(customer []byte, quantity int64) *request {
			cart := s.newCart(customer, sku)
			cart.Cart.Lines[0].Quantity = quantity
			if bytes.Equal(customer, victim) {
				cart.Cart.Payment = schema.Payment{}
			}
			return s.submit(cart, 25*time.Millisecond)
		}
		isCommit := func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(otherGroup) && m.To.Port == message.GetGroupPort(skuGroup) && hasItem(m, commit.CommitItem)
		}
		isVictimBatch := func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(victimGroup) && m.To.Port == message.GetGroupPort(skuGroup)
		}
		isCommitOrVictimBatch := func(m message.Message) bool { return isCommit(m) || isVictimBatch(m) }
		release := func(isMatch func(message.Message) bool) {
			kept := slices.DeleteFunc(slices.Clone(s.held), isMatch)
			s.held = slices.DeleteFunc(s.held, func(m message.Message) bool { return !isMatch(m) })
			s.releaseMessages()
			s.held = kept
			s.holdMessages(isCommitOrVictimBatch)
			s.runFor(15 * time.Millisecond)
		}
		s.holdMessages(isCommit)
		sendCart(s.findName("first", otherGroup), 3)
		large := sendCart(victim, 8)
		s.holdMessages(isCommitOrVictimBatch)
		for _, n := range s.listMembers(victimGroup) { // The abort of the large cart stays unapplied.
			n.blockActors(85*time.Millisecond, message.LogPort)
		}
		small := sendCart(victim, 3)
		release(isCommit)
		sendCart(s.findName("second", otherGroup), 5)
		release(isVictimBatch)
		s.releaseMessages()
		s.awaitOutcome(large, schema.OutOfStock)
		s.awaitOutcome(small, schema.OutOfStock)
		s.runFor(time.Second)
	})
}

func TestCartsOfMixedSizesCommitOnceAtSellOut(t *testing.T) {
	const saleCount, cartCount, customerCount, stock = 60, 60, 16, 60
	runScript(t, func(base *scenario) {
		s := newSale(base)
		var accounts []schema.Row
		for i := range customerCount {
			accounts = append(accounts, schema.Row{Name: fmt.Append(nil, i)})
		}
		s.execute(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: accounts}))
		s.linkDelay = 2 * time.Millisecond
		for i := range saleCount {
			sku := s.createFreeSKU(fmt.Append(nil, "sale-", i), stock, schema.NoPurchaseLimit)
			var carts []*request
			for range cartCount {
				cart := s.newCart(fmt.Append(nil, s.random.IntN(customerCount)), sku)
				cart.Cart.Lines[0].Quantity = 1 + s.random.Int64N(8)
				if s.drawChance(80) {
					cart.Cart.Payment = schema.Payment{}
				}
				carts = append(carts, s.submit(cart, s.drawDuration(2*time.Millisecond)))
			}
			s.requireAnswers(time.Second)
			remainingStock, smallestDeclined := int64(stock), int64(stock)
			for _, cart := range carts {
				if quantity := cart.Cart.Lines[0].Quantity; mustDecode(schema.DecodeRecord(cart.answer.response.Body)).Code == schema.OK {
					remainingStock -= quantity
				} else {
					smallestDeclined = min(smallestDeclined, quantity)
				}
			}
			row := decodeRowState(s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku})))
			requireEqual("the stock", row.Quantity, remainingStock)
			requireEqual("whether a declined cart would have fitted", smallestDeclined <= remainingStock, false)
		}
	})
}

func TestBatchOfSoldOutAndContendedCartsPreparesConcurrently(t *testing.T) {
	runScript(t, func(base *scenario) {
		s := newSale(base)
		s.createSoldOutSKU()
		contended := s.createFreeSKU([]byte("contended"), 1000, schema.NoPurchaseLimit)
		for range 2 {
			cart := s.newCart([]byte("wholesaler"), contended)
			cart.Cart.Lines[0].Quantity = 600
			s.submit(cart, 0)
		}
		s.requireAnswers(200 * time.Millisecond)
		for i := range 400 {
			cart := s.newCheckout(fmt.Sprint(i), 1)
			cart.Cart.Lines[0] = []schema.Line{scarceLine, {SKU: contended, Quantity: 1}}[i%2]
			s.submit(cart, 0)
		}
		s.requireAnswers(200 * time.Millisecond)
	})
}

func TestCustomersCardCartsRunConcurrentlyAfterContention(t *testing.T) {
	const cartCount = 400
	for _, isRestocked := range []bool{false, true} {
		runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
			s := newSale(base)
			sku, reseller := s.createFreeSKU([]byte("scarce"), cartCount, schema.NoPurchaseLimit), s.findName("reseller", 1)
			s.holdMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && m.To.Port == message.GetGroupPort(2) && !hasItem(m, commit.PrepareItem) && hasAnyItem(m)
			})
			blocker := s.newCart(s.findName("blocker", 0), sku)
			blocker.Cart.Lines[0].Quantity = cartCount
			if isRestocked {
				blocker.Cart.Payment = schema.Payment{} // It has no account, so its reservation aborts.
			}
			s.await(s.send(blocker))
			for range cartCount {
				s.submit(s.newCart(reseller, sku), 0)
			}
			s.runFor(300 * time.Millisecond)
			requireEqual("the number of answers during the contention", s.answeredCount, 0)
			readCount := 0
			s.getLeader(1).process.stores[1].ShouldDefer = func() bool {
				readCount++
				return false
			}
			s.releaseMessages()
			s.requireAnswers(600 * time.Millisecond)
			requireEqual("the number of searches of the customer's orders", readCount, 0)
		})
	}
}

// The carts wait for exclusive attempts, so their last payment votes precede the use of one's authorization.
func TestShortageOfWaitingCardCartsReportsUsedAuthorization(t *testing.T) {
	const cartCount = 100
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
		s := newSale(base)
		sku, other := s.createFreeSKU([]byte("scarce"), 1, schema.NoPurchaseLimit), s.createFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		s.holdMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && hasItem(m, commit.CommitItem) && m.To.Port == message.GetGroupPort(2)
		})
		s.awaitOutcome(s.send(s.newCart(s.findName("blocker", 0), sku)), schema.OK)
		reseller := s.findName("reseller", 1)
		var last *request
		for range cartCount {
			last = s.submit(s.newCart(reseller, sku), 0)
		}
		s.runFor(300 * time.Millisecond)
		reuse := s.newCart(reseller, other)
		reuse.Cart.Payment = last.Cart.Payment
		s.awaitOutcome(s.send(reuse), schema.OK)
		s.releaseMessages()
		s.awaitOutcome(last, schema.AuthorizationUsed)
		s.requireAnswers(2 * time.Second)
		requireEqual("the number of shortages", s.outcomeCounts[schema.OutOfStock], cartCount-1)
	})
}

func hasAnyItem(m message.Message) bool {
	_, items := parseBatch(m)
	return len(items) > 0
}

// A burst makes the waits for the accessory time out too, so both SKUs appear stalled. A customer's second cart makes the first one yield.
func TestBundlesBehindUnitInDoubtReserveNoOtherSKU(t *testing.T) {
	for _, load := range []struct{ burstSize, cartsPerCustomer, firstMeasuredIndex int }{{0, 1, 600}, {300, 1, 1400}, {0, 2, 1400}} {
		runScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *scenario) {
			s := newSale(base)
			accessory, hot := s.createFreeSKU(s.findName("accessory", 2), 50, schema.NoPurchaseLimit), s.createFreeSKU(s.findName("hot", 3), 1, schema.NoPurchaseLimit)
			s.holdMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && hasItem(m, commit.CommitItem)
			})
			s.awaitOutcome(s.send(s.newCart(s.findName("first", 0), hot)), schema.OK)
			for i := range load.burstSize {
				s.send(s.newCart(s.findName(fmt.Sprint("burst", i), 1), accessory, hot))
			}
			for i := range load.firstMeasuredIndex + 400 {
				for range load.cartsPerCustomer {
					s.send(s.newCart(s.findName(fmt.Sprint(i), 1), accessory, hot))
				}
				s.runFor(5 * time.Millisecond)
				if i >= load.firstMeasuredIndex && i%20 == 0 {
					s.submit(s.newCart(s.findName(fmt.Sprint("other", i), 1), accessory), 0)
				}
			}
			s.requireAnswers(100 * time.Millisecond)
		})
	}
}

// restockAfterLostCoordinator stops order group 1 during a sell-out, and returns the SKU. If isLeaderLost, its leader fails after delay.
func (s *sale) restockAfterLostCoordinator(delay time.Duration, isLeaderLost bool) []byte {
	const lostGroup, skuGroup = 1, 2
	sku := s.createFreeSKU(s.findName("scarce", 0), 1, schema.NoPurchaseLimit) // Group 0 coordinates its restock.
	s.getLeader(lostGroup).setHold(coordinator.Hold{Decisions: true})
	for i := range 10 {
		s.send(s.newCart(s.findName(fmt.Sprint(i), lostGroup), sku))
	}
	s.runFor(100 * time.Millisecond)
	for _, n := range s.listMembers(lostGroup) {
		n.stopProcess(false)
	}
	s.runFor(delay)
	if isLeaderLost {
		s.getLeader(skuGroup).stopProcess(true)
		s.runFor(time.Second)
	}
	restock := schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte("restock"), Amount: 5}
	s.awaitOutcome(s.send(s.newRequest(layout.Order, layout.HashSlot(sku), restock)), schema.OK)
	return sku
}

func TestQueuedPreparesOfLostCoordinatorTakeNoRestock(t *testing.T) {
	for _, isLeaderLost := range []bool{false, true} {
		runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
			s := newSale(base)
			sku := s.restockAfterLostCoordinator(3*time.Second, isLeaderLost)
			s.submit(s.newCart(s.findName("buyer", 0), sku), 0)
			s.requireAnswers(200 * time.Millisecond)
		})
	}
}

// All but a customer's last cart yield, so they leave the SKU's queue before the credits that it delays.
func TestBatchesOfFewCustomersAreDeclinedDuringRestocks(t *testing.T) {
	const cartCount, customerCount, restockerCount = 600, 2, 6
	runScript(t, func(base *scenario) {
		s := newSale(base)
		sku := s.createFreeSKU([]byte("scarce"), 1, schema.NoPurchaseLimit)
		s.linkDelay = 4 * time.Millisecond
		var sendRestock func(*call)
		sendRestock = func(*call) {
			restock := schema.Request{Operation: schema.Adjustment, Owner: sku, Key: fmt.Append(nil, len(s.history.requests)), Amount: 1}
			s.send(s.newOwnedRequest(layout.Order, restock)).onAnswer = sendRestock
		}
		for range restockerCount {
			sendRestock(nil)
			s.runFor(7 * time.Millisecond)
		}
		for i := range cartCount {
			s.submit(s.newCart(fmt.Append(nil, i%customerCount), sku), 0)
		}
		s.requireAnswers(time.Second)
	})
}

func TestCartsOverLimitOfOtherGroupDoNotHoldLastUnit(t *testing.T) {
	const ownerCount = 600
	for hotGroup := range layout.GroupID(2) {
		runScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(base *scenario) {
			s := newSale(base)
			hot := s.createFreeSKU(s.findName("hot", 1+hotGroup), 1, schema.NoPurchaseLimit)
			limited := s.createFreeSKU(s.findName("limited", 2-hotGroup), 2*ownerCount, 1)
			for i := range ownerCount {
				s.submit(s.newCart(fmt.Append(nil, i), limited), cartInterval)
			}
			for i := range ownerCount {
				s.submit(s.newCart(fmt.Append(nil, i), hot, limited), time.Millisecond)
			}
			s.submit(s.newCart([]byte("eligible"), hot), 0)
			s.requireAnswers(300 * time.Millisecond)
			requireEqual("the number of orders", s.outcomeCounts[schema.OK], ownerCount+1)
		})
	}
}

// Carts without an account would take the last unit in turn for as long as they prepared it before their payment.
func TestUnfundedCartsLeaveQueueAfterItsStall(t *testing.T) {
	runScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(base *scenario) {
		s := newSale(base)
		accessory, hot := s.createFreeSKU(s.findName("accessory", 2), initialStock, schema.NoPurchaseLimit), s.createFreeSKU(s.findName("hot", 3), 1, schema.NoPurchaseLimit)
		newUnfundedCart := func(index int, group layout.GroupID) *request {
			cart := s.newCart(s.findName(fmt.Sprint(index), group), accessory, hot)
			cart.Cart.Payment = schema.Payment{}
			return cart
		}
		s.holdMessages(func(m message.Message) bool {
			return m.From.Port == message.GetGroupPort(0) && hasItem(m, commit.AbortItem)
		})
		s.await(s.send(newUnfundedCart(0, 0)))
		waiting := s.send(s.newCart(s.findName("waiting", 1), hot))
		for i := range 2000 {
			if i == 700 {
				s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: waiting.Owner, Key: waiting.Key})), schema.Cancelled)
				s.releaseMessages()
			}
			s.send(newUnfundedCart(i, 1))
			s.runFor(2 * time.Millisecond)
		}
		s.submit(s.newCart([]byte("eligible"), hot), 0)
		s.requireAnswers(200 * time.Millisecond)
	})
}

func TestOverLimitCartsAreDeclinedWithoutTheirFunds(t *testing.T) {
	const cartCount = 200
	runScript(t, func(base *scenario) {
		s := newSale(base)
		s.setPurchaseLimit(1)
		s.awaitOutcome(s.send(s.newCheckout("first", 1)), schema.OK)
		withdrawal := s.newKeyed(schema.Withdrawal, "withdrawal")
		withdrawal.Amount = initialBalance - 2*unitPrice
		s.awaitOutcome(s.send(withdrawal), schema.OK)
		for i := range cartCount {
			s.submit(s.newCheckout(fmt.Sprint(i), 1), 0)
		}
		s.requireAnswers(200 * time.Millisecond)
		requireEqual("the number of declines", s.outcomeCounts[schema.PurchaseLimitExceeded], cartCount)
	})
}

// Each cart can reserve the funds or the authorization that all the others need.
func TestCartsWithContendedPaymentAreDeclinedConcurrently(t *testing.T) {
	const cartCount = 300
	for _, isCard := range []bool{false, true} {
		runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
			s := newSale(base)
			sku, customer := []byte("scarce"), s.findName("reseller", 1)
			s.execute(s.newSKUCreation(schema.Row{Name: sku, Quantity: 1, Price: 1, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
			s.execute(s.newRequest(layout.Order, layout.HashSlot(customer), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: customer, Quantity: 1}}}))
			s.holdMessages(func(m message.Message) bool {
				return m.From.Port == message.GetGroupPort(0) && hasItem(m, commit.CommitItem) && m.To.Port == message.GetGroupPort(2)
			})
			blocker := s.newCart(s.findName("blocker", 0), sku)
			blocker.Cart.Lines[0].UnitPrice = 1
			s.awaitOutcome(s.send(blocker), schema.OK)
			for range cartCount {
				cart := s.newCart(customer, sku)
				cart.Cart.Lines[0].UnitPrice, cart.Cart.Payment.Authorization = 1, []byte("shared")
				if !isCard {
					cart.Cart.Payment = schema.Payment{}
				}
				s.submit(cart, 0)
			}
			s.runFor(100 * time.Millisecond)
			requireEqual("the number of answers during the contention", s.answeredCount, 0)
			s.releaseMessages()
			s.requireAnswers(500 * time.Millisecond)
			requireEqual("the number of shortages", s.outcomeCounts[schema.OutOfStock], cartCount)
		})
	}
}
