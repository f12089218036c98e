package orders

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// entriesPerRead is the number of index entries that a scan visits in the time of one read of an order.
const entriesPerRead = 32

// Count is a sum of quantities in base 2^53, because a customer's orders can sum to more than an int64.
type Count struct{ high, low int64 }

// Add returns c plus a quantity whose magnitude is at most schema.MaxAmount.
func (c Count) Add(quantity int64) Count {
	c.low += quantity
	return Count{c.high + c.low>>53, c.low & schema.MaxAmount}
}

// AddCount returns the sum of c and other.
func (c Count) AddCount(other Count) Count { return Count{c.high + other.high, c.low}.Add(other.low) }

// Exceeds reports whether c is greater than a limit whose magnitude is at most schema.MaxAmount.
func (c Count) Exceeds(limit int64) bool {
	difference := c.Add(-limit)
	return difference.high > 0 || difference.high == 0 && difference.low > 0
}

// Purchases is the number of units of one SKU in a customer's unrefunded orders.
type Purchases struct {
	Count
	// IsLowerBound means that some orders were not counted.
	IsLowerBound bool
}

// CountPurchases adds a customer's stored purchases of sku to initial, and stops once the sum exceeds limit.
// cost is the time of a complete count, in reads of an order.
func (v View) CountPurchases(customer, sku []byte, initial Count, limit int64) (purchases Purchases, cost int) {
	purchases.Count = initial
	candidates, visitedCount := index.Query{Table: state.CustomerIndex, Hash: v.HashName(customer), SKUs: v.HashSKU(sku)}.Scan(v.Reader)
	for _, attempt := range candidates {
		if purchases.Exceeds(limit) {
			purchases.IsLowerBound = true
			break
		}
		id := schema.NewOrderID(customer, attempt)
		if quantity := sumQuantity(v.getRecord(id), customer, sku); quantity > 0 && !index.GetRefundStatus(v.Reader, id).IsRefunded {
			purchases.Count = purchases.Add(quantity)
		}
	}
	return purchases, len(candidates) + visitedCount/entriesPerRead
}

// sumQuantity returns 0 for a nil record and for another customer's.
func sumQuantity(record, customer, sku []byte) (quantity int64) {
	if record == nil {
		return 0
	}
	request := mustDecodeRecord(record).Request
	_, owner, _ := schema.PeekKey(request)
	for line := range schema.PeekLines(request) {
		if bytes.Equal(line.SKU, sku) && bytes.Equal(owner, customer) {
			quantity += line.Quantity
		}
	}
	return quantity
}
