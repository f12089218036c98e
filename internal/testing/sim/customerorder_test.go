package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var scarceLine = schema.Line{SKU: []byte("scarce"), Quantity: 1}

// createSoldOutSKU leaves the coordinator with a hint that the SKU of scarceLine is sold out.
func (s *scenario) createSoldOutSKU() {
	s.execute(s.newSKUCreation(schema.Row{Name: scarceLine.SKU, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	declined := s.newCheckout("declined", 1)
	declined.Cart.Lines[0] = scarceLine
	s.awaitOutcome(s.send(declined), schema.OutOfStock)
}

func (s *scenario) adjustStock(sku []byte, key string, amount int64) {
	s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte(key), Amount: amount})), schema.OK)
}

// startStagedCheckout returns a checkout whose payment prepare waits for an inventory vote, which is held.
func (s *scenario) startStagedCheckout() *request {
	s.createSoldOutSKU()
	s.adjustStock(scarceLine.SKU, "restock", 1)
	s.healAndSettle()
	staged := s.newCheckout("staged", 1)
	staged.Cart.Lines = append(staged.Cart.Lines, scarceLine)
	s.holdFirstInventoryVote()
	s.send(staged)
	s.runUntil("the vote", func() bool { return len(s.held) > 0 })
	return staged
}

func (s *scenario) holdFirstInventoryVote() {
	s.holdMessages(func(m message.Message) bool {
		return isInventoryVote(m) && (len(s.held) == 0 || parseVotes(m)[0].Sequence == parseVotes(s.held[0])[0].Sequence)
	})
}

func TestPatchBetweenTwoCheckoutsLimitsOnlyTheSecond(t *testing.T) {
	for _, test := range []struct {
		oldLimit, newLimit int64
		expected           schema.Code
	}{{schema.NoPurchaseLimit, 1, schema.PurchaseLimitExceeded}, {1, schema.NoPurchaseLimit, schema.OK}} {
		runScenario(t, func(s *scenario) {
			s.setPurchaseLimit(test.oldLimit)
			first := s.startStagedCheckout()
			s.setPurchaseLimit(test.newLimit)
			second := s.send(s.newCheckout("second", 1))
			s.runFor(50 * time.Millisecond)
			s.releaseMessages()
			s.awaitOutcome(first, schema.OK)
			s.awaitOutcome(second, test.expected)
		})
	}
}

// Lists and restores order a customer's commits by attempt, and the feed by log position.
func TestCustomerCommitsInAttemptOrder(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first := s.startStagedCheckout()
		second := s.send(s.newCheckout("second", 1))
		s.runFor(50 * time.Millisecond)
		isSecondEarlier := second.answer != nil
		s.releaseMessages()
		firstID, secondID := s.awaitOutcome(first, schema.OK).Attempt, s.awaitOutcome(second, schema.OK).Attempt
		requireEqual("whether the second checkout has the earlier attempt", secondID.Compare(firstID) < 0, isSecondEarlier)
	})
}
