package orders

import (
	"bytes"
	"slices"
	"sync/atomic"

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

// PurchaseQuery is one count of View.CountPurchases.
type PurchaseQuery struct {
	SKU      []byte
	Interval schema.Interval
	// The count stops once its sum exceeds Limit.
	Limit int64
	// Purchases has the initial sum, and then the result.
	Purchases
}

// CountPurchases adds a customer's stored purchases to all queries, and reads each order at most once. The results are
// invalid once isCancelled is set. cost is the time of a complete count, in reads of an order.
func (v View) CountPurchases(customer []byte, queries []PurchaseQuery, isCancelled *atomic.Bool) (cost int) {
	if isCancelled.Load() {
		return 0
	}
	filters, commonFilter := make([]index.SKUFilter, len(queries)), ^index.SKUFilter(0)
	for i := range queries {
		filters[i] = v.HashSKU(queries[i].SKU)
		commonFilter &= filters[i]
	}
	candidates, visitedCount := index.Query{Table: state.CustomerIndex, Hash: v.HashName(customer), SKUs: filters}.Scan(v.Reader)
	candidates = append(candidates, holds.ListActive(v.Reader, customer, commonFilter)...)
	var open map[string][]*PurchaseQuery
	if len(candidates) > 0 {
		open = make(map[string][]*PurchaseQuery, len(queries))
		for i := range queries {
			open[string(queries[i].SKU)] = append(open[string(queries[i].SKU)], &queries[i])
		}
	}
	for i := 0; i < len(candidates) && len(open) > 0 && !isCancelled.Load(); i++ {
		v.countUnrefundedUnits(schema.NewOrderID(customer, candidates[i]), customer, open, i == len(candidates)-1)
	}
	return len(candidates) + visitedCount/entriesPerRead
}

// countUnrefundedUnits adds one order or hold to the queries in open, which is by SKU. Unless isLast, it then removes
// those that exceed their limits.
func (v View) countUnrefundedUnits(id schema.OrderID, customer []byte, open map[string][]*PurchaseQuery, isLast bool) {
	encoded := v.getRecord(id)
	if encoded == nil || !hasOpenLine(mustDecodeRecord(encoded).Request, customer, open) {
		return
	}
	record := mustDecodeRecord(bytes.Clone(encoded)) // The next read invalidates encoded.
	status, lineIndex := index.GetRefundStatus(v.Reader, id), 0
	for line := range schema.PeekLines(record.Request) {
		for _, query := range open[string(line.SKU)] {
			if query.Interval.Contains(record.GetPurchaseTime()) {
				query.Count = query.Add(line.Quantity - status.GetRefundedQuantity(lineIndex, line.Quantity))
			}
		}
		lineIndex++
	}
	if isLast {
		return
	}
	for line := range schema.PeekLines(record.Request) {
		if queries := open[string(line.SKU)]; !slices.ContainsFunc(queries, (*PurchaseQuery).isWithinLimit) {
			for _, query := range queries {
				query.IsLowerBound = true
			}
			delete(open, string(line.SKU))
		}
	}
}

func (q *PurchaseQuery) isWithinLimit() bool { return !q.Exceeds(q.Limit) }

// hasOpenLine is false for another customer's request.
func hasOpenLine(request, customer []byte, open map[string][]*PurchaseQuery) bool {
	for line := range schema.PeekLines(request) {
		if open[string(line.SKU)] != nil {
			_, owner, _ := schema.PeekKey(request)
			return bytes.Equal(owner, customer)
		}
	}
	return false
}
