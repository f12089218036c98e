package orders

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit/holds"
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

// Purchases is the number of units of one SKU in a customer's active holds, and in their orders that no refund has returned.
type Purchases struct {
	Count
	// IsLowerBound means that some orders were not counted.
	IsLowerBound bool
}

// CountPurchases adds a customer's stored purchases of sku in interval to initial, and stops once the sum exceeds limit.
// cost is the time of a complete count, in reads of an order.
func (v View) CountPurchases(customer, sku []byte, interval schema.Interval, initial Count, limit int64) (purchases Purchases, cost int) {
	purchases.Count = initial
	candidates, visitedCount := index.Query{Table: state.CustomerIndex, Hash: v.HashName(customer), SKUs: v.HashSKU(sku)}.Scan(v.Reader)
	candidates = append(candidates, holds.ListActive(v.Reader, customer, v.HashSKU(sku))...)
	for _, attempt := range candidates {
		if purchases.Exceeds(limit) {
			purchases.IsLowerBound = true
			break
		}
		purchases.Count = purchases.Add(v.countUnrefundedUnits(schema.NewOrderID(customer, attempt), customer, sku, interval))
	}
	return purchases, len(candidates) + visitedCount/entriesPerRead
}

func (v View) countUnrefundedUnits(id schema.OrderID, customer, sku []byte, interval schema.Interval) int64 {
	encoded := v.getRecord(id)
	quantity := sumQuantity(encoded, customer, sku, &schema.RefundStatus{})
	if quantity == 0 {
		return 0
	}
	if record := mustDecodeRecord(encoded); !interval.Contains(record.GetPurchaseTime()) {
		return 0
	}
	if status := index.GetRefundStatus(v.Reader, id); status.CountRefunds() > 0 {
		return sumQuantity(v.getRecord(id), customer, sku, &status)
	}
	return quantity
}

// sumQuantity omits refunded units. It returns 0 for a nil record and for another customer's.
func sumQuantity(record, customer, sku []byte, status *schema.RefundStatus) (quantity int64) {
	if record == nil {
		return 0
	}
	request, lineIndex := mustDecodeRecord(record).Request, 0
	_, owner, _ := schema.PeekKey(request)
	for line := range schema.PeekLines(request) {
		if bytes.Equal(line.SKU, sku) && bytes.Equal(owner, customer) {
			quantity += line.Quantity - status.GetRefundedQuantity(lineIndex, line.Quantity)
		}
		lineIndex++
	}
	return quantity
}
