package coordinator

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// All transactions have the same ownerHash.
func TestLimitExcessEndsAtFirstCommitWithinLimit(t *testing.T) {
	newTransaction := func(operation schema.Operation, customer, sku string, quantity int64) *transaction {
		return &transaction{operation: operation, changes: []plannedChange{
			{Change: commit.Change{Name: []byte(customer)}}, {Change: commit.Change{Name: []byte(sku), Amount: quantity}},
		}}
	}
	var cache purchaseCache
	cart := newTransaction(schema.Checkout, "ann", "tent", 1)
	cache.setExcess(cart, purchaseLimit{sku: []byte("tent"), maxEarlierCount: 2, count: orders.Count{}.Add(4)})
	for i, step := range []struct {
		commit   *transaction
		hasEnded bool
	}{
		{newTransaction(schema.Refund, "ann", "tent", 1), false},
		{newTransaction(schema.Refund, "ann", "peg", 9), false},
		{newTransaction(schema.Checkout, "bob", "tent", 9), false},
		{newTransaction(schema.Checkout, "ann", "tent", 1), false},
		{newTransaction(schema.Refund, "ann", "tent", 1), false},
		{newTransaction(schema.Refund, "ann", "tent", 1), true},
		{newTransaction(schema.Checkout, "ann", "tent", 9), true},
	} {
		if cache.addCommit(step.commit); cart.limitExcess.hasEnded != step.hasEnded {
			t.Fatalf("after commit %d, got %+v, expected hasEnded=%v", i, cart.limitExcess, step.hasEnded)
		}
	}
	cache.setExcess(cart, cart.limitExcess.purchaseLimit)
	if cache.removeExcess(cart); cart.limitExcess != nil || len(cache.excesses) > 0 {
		t.Errorf("removeExcess left %+v and %v", cart.limitExcess, cache.excesses)
	}
}
