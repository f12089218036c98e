package reconcile

import (
	"iter"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// If no replica can read an order, a charge, a refund or a SKU, the comparison of sales uses what remains.
//
// Both sides omit the same Gaps from their payments, and the rest must match exactly. A SKU's row does not say which orders
// have its units, so the stock has only a bound: it must lack at least the units of the readable orders without a refund.

// unitBucketCount keeps a query at a few KiB. The lines of a lost block then rarely hide another SKU's excess stock.
const unitBucketCount = 1024

// UnitCounts sums one inventory group's units by the hash of their SKU.
type UnitCounts [unitBucketCount]uint64

// Append appends the encoding of c.
func (c *UnitCounts) Append(buffer []byte) []byte {
	for _, count := range c {
		buffer = codec.AppendUint(buffer, count)
	}
	return buffer
}

// ReadUnitCounts reads a value written by UnitCounts.Append.
func ReadUnitCounts(reader *codec.Reader) *UnitCounts {
	c := new(UnitCounts)
	for i := range c {
		c[i] = reader.ReadUint()
	}
	return c
}

func (c *UnitCounts) add(other *UnitCounts) {
	for i, count := range other {
		c[i] += count
	}
}

// CoversOrders takes the counts of a partial stock scan, and those of every order group. Row.Supplied wraps at 2^53, so a larger sum proves nothing.
func (c *UnitCounts) CoversOrders(orders iter.Seq[*UnitCounts]) bool {
	var sold UnitCounts
	for counts := range orders {
		sold.add(counts)
	}
	for i, count := range sold {
		if c[i] < count && count <= schema.MaxAmount {
			return false
		}
	}
	return true
}

// PartialResult is what a partial scan computes beside its digests, of which only those of payments have a meaning.
type PartialResult struct {
	// Excluded is the scan's argument. Its result is valid only if that covers Found, the damage that it has met.
	Excluded, Found Gaps
	units           map[layout.GroupID]*UnitCounts
}

// GetUnits returns the counts of an inventory group.
func (r *PartialResult) GetUnits(group layout.GroupID) *UnitCounts {
	if r.units == nil {
		r.units = map[layout.GroupID]*UnitCounts{}
	}
	if r.units[group] == nil {
		r.units[group] = new(UnitCounts)
	}
	return r.units[group]
}

func (r *PartialResult) addPage(page *PartialResult) {
	r.Found = r.Found.Merge(page.Found)
	for group, counts := range page.units {
		r.GetUnits(group).add(counts)
	}
}

func (r *PartialResult) addUnits(group layout.GroupID, sku []byte, unitCount int64) {
	if !r.Excluded.skus.contains(sku) {
		r.GetUnits(group)[xxh3.Hash(sku)%unitBucketCount] += uint64(unitCount)
	}
}

// addGap takes keys of table, as scanAroundDamage passes them.
func (r *PartialResult) addGap(table state.Table, first, last []byte) {
	ranges, getKey := &r.Found.skus, func(key []byte) string { return string(key) }
	if table != state.Rows {
		ranges, getKey = &r.Found.attempts, func(key []byte) string {
			if table == state.Charges {
				key = key[len(index.AppendCoordinatorPrefix(nil, 0)):]
			}
			return string(key[:min(len(key), schema.AttemptKeySize)])
		}
	}
	gap := keyRange{getKey(first), endKey}
	if last != nil {
		gap.last = getKey(last)
	}
	*ranges = ranges.merge(gap)
}

// NewPartialOrderScan is NewOrderScan without excluded. It takes the refunds from their own table, which also has those
// whose records are lost.
func NewPartialOrderScan(l *layout.Layout, endTerm uint64, excluded Gaps, startRead StartReadFunc) *SalesScan {
	addOrder := func(page *scanPage, _, value []byte) {
		record, _ := schema.DecodeRecord(value) // As in NewOrderScan.
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent && !entry.IsRefund() && !excluded.containsOrder(entry.Order) {
			page.addPayment(entry.Order, false)
			page.addLines(&record, +1)
		}
	}
	addRefund := func(page *scanPage, _, value []byte) {
		refund, _ := schema.DecodeRefundRow(value) // As in NewOrderScan.
		if refund.Attempt.Term >= endTerm || excluded.containsOrder(refund.Order) {
			return
		}
		if page.addPayment(refund.Order, true); refund.Progress.Index == 0 {
			page.refundedOrders = append(page.refundedOrders, refund.Order)
		}
	}
	orders := scanRange{state.Outcomes, nil, schema.AttemptID{Term: endTerm}.AppendKey(nil), addOrder}
	scan := &SalesScan{layout: l, startRead: startRead, ranges: []scanRange{orders, {state.Refunds, nil, nil, addRefund}}}
	return scan.Exclude(excluded)
}

// Exclude makes a new scan of a participant a partial one, and returns it.
func (s *SalesScan) Exclude(excluded Gaps) *SalesScan {
	s.Partial = &PartialResult{Excluded: excluded}
	return s
}
