package orders

import (
	"bytes"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// minCachedOrderCount is the number of orders from which counting a customer's purchases again would be slow.
	minCachedOrderCount = 8
	maxCachedSKUCount   = 1 << 19
)

// Purchases has the units of each SKU in a customer's unrefunded orders.
type Purchases map[string]Count

// Count is a sum of quantities in base 2^53, because a customer's orders can sum to more than an int64.
type Count struct{ high, low int64 }

// Add returns c plus a quantity whose magnitude is at most schema.MaxAmount.
func (c Count) Add(quantity int64) Count {
	c.low += quantity
	return Count{c.high + c.low>>53, c.low & schema.MaxAmount}
}

// Exceeds reports whether c is greater than a limit of at most schema.MaxAmount, which may be negative.
func (c Count) Exceeds(limit int64) bool { return c.high > 0 || c.low > limit }

// purchaseCache avoids a write for every line of every order: purchases are counted from the orders when a limit needs them.
type purchaseCache struct {
	byCustomer map[string]Purchases
	skuCount   int
}

// GetPurchases returns a customer's purchases, which the caller must not modify.
func (t *Table) GetPurchases(customer []byte) Purchases {
	cache := &t.purchases
	if purchases, isCached := cache.byCustomer[string(customer)]; isCached {
		return purchases
	}
	ids := slices.Clone(t.List(state.CustomerIndex, t.HashName(customer), schema.AttemptID{}, math.MaxInt))
	if len(ids) == 0 {
		return nil
	}
	purchases, slot := Purchases{}, layout.HashSlot(customer)
	for _, id := range ids {
		if !t.IsRefunded(schema.OrderID{Slot: slot, Attempt: id}) {
			t.addOrder(purchases, customer, id, +1)
		}
	}
	if len(ids) >= minCachedOrderCount {
		if cache.byCustomer == nil || cache.skuCount > maxCachedSKUCount {
			*cache = purchaseCache{byCustomer: map[string]Purchases{}}
		}
		cache.byCustomer[string(customer)] = purchases
		cache.skuCount += len(purchases) + 1
	}
	return purchases
}

func (t *Table) addOrder(purchases Purchases, customer []byte, id schema.AttemptID, sign int64) {
	if request := t.mustDecodeRequest(mustDecodeRecord(t.GetRecord(id)).Request); bytes.Equal(request.Owner, customer) {
		for _, line := range request.Cart.Lines {
			purchases[string(line.SKU)] = purchases[string(line.SKU)].Add(sign * line.Quantity)
		}
	}
}

func (t *Table) updatePurchases(customer []byte, id schema.AttemptID, sign int64) {
	cache := &t.purchases
	if purchases, isCached := cache.byCustomer[string(customer)]; isCached {
		cache.skuCount -= len(purchases)
		t.addOrder(purchases, customer, id, sign)
		if cache.skuCount += len(purchases); cache.skuCount > 2*maxCachedSKUCount {
			t.ClearCache()
		}
	}
}

// ClearCache must follow a change of the store that did not go through AddRecord.
func (t *Table) ClearCache() { t.purchases = purchaseCache{} }
