package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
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
