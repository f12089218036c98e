package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) setPurchaseLimit(limit int64) {
	s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: schema.Patch{HasPurchaseLimit: true, PurchaseLimit: limit}}))
}

// stallNextRead keeps the order leader's next read of its store, with attemptCount running attempts, from finishing
// until the result is called.
func (s *scenario) stallNextRead(attemptCount int) (finish func()) {
	s.checkpointLogBytes, s.checkpointInterval = 1<<30, time.Hour // A checkpoint would finish the read.
	s.restartNodes(false, s.listMembers(orderGroup)...)
	s.runFor(10 * time.Second) // The leadership moves to the preferred member.
	leader, hasStalled := s.getLeader(orderGroup), false
	leader.process.stores[orderGroup].ShouldDefer = func() bool {
		mustStall := !hasStalled && s.countInDoubt(orderGroup) == attemptCount
		hasStalled = hasStalled || mustStall
		return mustStall
	}
	return func() { leader.postEvent(message.GetGroupPort(orderGroup), replication.StoreProgressed{}) }
}

func TestSlowPurchaseCountDelaysOnlyItsCustomer(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("earlier", 2)
			s.setPurchaseLimit(3)
			finishRead := s.stallNextRead(1)
			first := s.send(s.newCheckout("first", 1))
			s.runFor(100 * time.Millisecond)
			second, other := s.send(s.newCheckout("second", 1)), s.newCheckout("other", 1)
			other.Owner, other.Cart.Payment = []byte("other"), schema.Payment{Authorization: []byte("card"), Amount: unitPrice}
			s.awaitOutcome(s.send(other), schema.OK)
			requireEqual("whether the customer has an answer", first.answer != nil || second.answer != nil, false)
			if isCancelled {
				s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "first")), schema.Cancelled)
				s.awaitOutcome(second, schema.OK)
				finishRead()
				return
			}
			finishRead()
			s.awaitOutcome(first, schema.OK)
			s.awaitOutcome(second, schema.PurchaseLimitExceeded)
		})
	}
}

func TestCancelDuringKeyLookupReplaysTheStoredOrder(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("key", 1)
		finishRead := s.stallNextRead(0)
		retry := s.send(s.newCheckout("key0", 1))
		s.runFor(50 * time.Millisecond)
		cancel := s.send(s.newKeyed(schema.Cancel, "key0"))
		s.runFor(50 * time.Millisecond)
		requireEqual("the answer during the lookup", cancel.answer, nil)
		finishRead()
		s.awaitOutcome(retry, schema.OK)
		s.awaitOutcome(cancel, schema.OK)
	})
}

// The first decline caches a lower bound, and the higher limit then an exact count.
func TestCachedPurchaseCountFollowsCommitsAndRefunds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const earlierCount = 12
		s.executeCheckouts("earlier", earlierCount)
		s.setPurchaseLimit(3)
		s.awaitOutcome(s.send(s.newCheckout("low limit", 1)), schema.PurchaseLimitExceeded)
		s.setPurchaseLimit(earlierCount + 2)
		s.awaitOutcome(s.send(s.newCheckout("too many", 3)), schema.PurchaseLimitExceeded)
		for round := range 2 {
			order := s.awaitOutcome(s.send(s.newCheckout(fmt.Sprint("last units", round), 2)), schema.OK)
			s.awaitOutcome(s.send(s.newCheckout(fmt.Sprint("excess", round), 1)), schema.PurchaseLimitExceeded)
			refund := schema.Request{Operation: schema.Refund, Owner: customerName, Key: fmt.Append(nil, "refund", round), Order: order.GetOrderID()}
			s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, refund)), schema.OK)
		}
	})
}
