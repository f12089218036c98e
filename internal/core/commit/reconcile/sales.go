package reconcile

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// When an earlier release accepted a loss, it made the commit digests equal, and some kept no record of that. Only the rows
// still show it. Each order group therefore compares its orders and refunds with its payment groups' once, and each inventory
// group its stock with the orders of all order groups.

// scanPageSize bounds how long a read holds the store's files.
const scanPageSize = 50_000

// StartReadFunc is state.Store's StartRead, except that it may omit done to end a scan.
type StartReadFunc func(read func(state.Reader), done func(isComplete bool))

// SalesScan computes digests of sales and refunds, by participant. It covers the attempts of the terms before one, so it
// can run beside other writes once those are resolved. The digest of an inventory group is a weighted sum; see addUnits.
type SalesScan struct {
	Digests PeerDigests
	// Partial is nil unless the scan continues after damage; see partialsales.go.
	Partial   *PartialResult
	layout    *layout.Layout
	startRead StartReadFunc
	// ranges has what remains to be read.
	ranges               []scanRange
	isReading, hasFailed bool
}

type scanRange struct {
	table state.Table
	// end is nil for the end of the table.
	start, end []byte
	// addRow has no state of its own, so it can run in any goroutine.
	addRow func(page *scanPage, key, value []byte)
}

type scanPage struct {
	layout  *layout.Layout
	digests PeerDigests
	partial *PartialResult
	// refundedOrders have yet to be read, because the refunds of earlier releases have no lines.
	refundedOrders []schema.OrderID
	request        schema.Request
}

func (p *scanPage) addPayment(order schema.OrderID, isRefund bool) {
	if p.partial != nil && p.partial.Excluded.containsOrder(order) {
		return
	}
	p.digests.GetDigest(p.layout.FindGroup(layout.Payment, order.Slot)).addHash(schema.HashPayment(order, isRefund))
}

// addUnits weights each SKU by an odd number, so that a difference in only one SKU always changes the sum modulo 2^53.
func (p *scanPage) addUnits(sku []byte, unitCount int64) {
	if group := p.layout.FindGroup(layout.Inventory, layout.HashSlot(sku)); p.partial != nil {
		p.partial.addUnits(group, sku, unitCount)
	} else {
		p.digests.GetDigest(group).Checksum += (xxh3.Hash(sku) | 1) * uint64(unitCount)
	}
}

func (p *scanPage) addLines(order *schema.Record, sign int64) {
	_ = p.request.Decode(order.Request) // As in NewOrderScan.
	for _, line := range p.request.Cart.Lines {
		p.addUnits(line.SKU, sign*line.Quantity)
	}
}

// addTakenLines takes any commit.
func (p *scanPage) addTakenLines(record *schema.Record) {
	_ = p.request.Decode(record.Request) // As in NewOrderScan.
	for _, line := range p.request.Cart.Lines {
		p.addUnits(line.SKU, p.request.GetStockSign()*line.Quantity)
	}
}

func (p *scanPage) addRefundedLines(refund *schema.Record) {
	_ = p.request.Decode(refund.Request) // As in NewOrderScan.
	if p.request.Refunded == nil {
		p.refundedOrders = append(p.refundedOrders, p.request.Order)
		return
	}
	for _, line := range p.request.Refunded.Lines {
		p.addUnits(line.SKU, -line.Quantity)
	}
}

// NewOrderScan returns a scan of an order group's store.
func NewOrderScan(l *layout.Layout, endTerm uint64, startRead StartReadFunc) *SalesScan {
	addOutcome := func(page *scanPage, _, value []byte) {
		record, _ := schema.DecodeRecord(value) // A checksum has covered it since it was encoded.
		entry, hasEvent := schema.NewFeedEntry(&record)
		if hasEvent {
			page.addPayment(entry.Order, entry.IsRefund())
		}
		if entry.IsRefund() {
			page.addRefundedLines(&record)
		} else if record.Code == schema.OK {
			page.addTakenLines(&record)
		}
	}
	outcomes := scanRange{state.Outcomes, nil, schema.AttemptID{Term: endTerm}.AppendKey(nil), addOutcome}
	return &SalesScan{layout: l, startRead: startRead, ranges: []scanRange{outcomes}}
}

// NewChargeScan returns a scan of a payment group's store, for the customers of coordinator.
func NewChargeScan(l *layout.Layout, coordinator layout.GroupID, endTerm uint64, startRead StartReadFunc) *SalesScan {
	addCharge := func(page *scanPage, _, value []byte) {
		charge, _ := schema.DecodeCharge(value) // As in NewOrderScan.
		page.addPayment(charge.GetOrderID(), false)
	}
	addRefund := func(page *scanPage, _, value []byte) {
		refund, _ := schema.DecodeRefundRow(value) // As in NewOrderScan.
		if refund.Attempt.Term < endTerm && l.FindGroup(layout.Order, refund.Order.Slot) == coordinator {
			page.addPayment(refund.Order, true)
		}
	}
	prefix := index.AppendCoordinatorPrefix(nil, coordinator)
	charges := scanRange{state.Charges, prefix, schema.AttemptID{Term: endTerm}.AppendKey(bytes.Clone(prefix)), addCharge}
	return &SalesScan{layout: l, startRead: startRead, ranges: []scanRange{charges, {state.Refunds, nil, nil, addRefund}}}
}

// NewStockScan returns a scan of an inventory group's store, for the units that active holds and unrefunded orders must have. A row does
// not say who bought them, so no order group may sell or refund until the result.
func NewStockScan(l *layout.Layout, decodeValue func(*schema.Row, []byte), startRead StartReadFunc) *SalesScan {
	addSKU := func(page *scanPage, sku, value []byte) {
		var row schema.Row
		decodeValue(&row, value)
		page.addUnits(sku, (row.Supplied-row.WrittenOff-row.Quantity)&schema.MaxAmount)
	}
	return &SalesScan{layout: l, startRead: startRead, ranges: []scanRange{{state.Rows, nil, nil, addSKU}}}
}

// IsStockConserved compares the digest of a NewStockScan with that of every order group. Row.Supplied wraps at 2^53.
func IsStockConserved(stock CommitDigest, orders iter.Seq[CommitDigest]) bool {
	for digest := range orders {
		stock.Checksum -= digest.Checksum
	}
	return stock.Checksum&schema.MaxAmount == 0
}

// IsFinished reports whether Digests is complete.
func (s *SalesScan) IsFinished() bool { return len(s.ranges) == 0 }

// HasFailed reports whether the last read that has ended needed damaged data.
func (s *SalesScan) HasFailed() bool { return s.hasFailed }

// Resume starts the scan, or repeats a read that needed damaged data. The scan then continues by itself.
func (s *SalesScan) Resume() {
	if s.isReading || s.IsFinished() {
		return
	}
	s.isReading = true
	l, remaining := s.layout, s.ranges[0]
	var excluded *Gaps
	if s.Partial != nil {
		excluded = &s.Partial.Excluded
	}
	var page scanPage
	var next []byte
	s.startRead(func(reader state.Reader) { page, next = remaining.readPage(reader, l, excluded) }, func(isComplete bool) {
		if s.isReading, s.hasFailed = false, !isComplete; s.hasFailed {
			return
		}
		for group, digest := range page.digests.byGroup {
			sum := s.Digests.GetDigest(layout.GroupID(group))
			sum.Count, sum.Checksum = sum.Count+digest.Count, sum.Checksum+digest.Checksum
		}
		if s.Partial != nil {
			s.Partial.addPage(page.partial)
		}
		if s.ranges[0].start = next; next == nil {
			s.ranges = s.ranges[1:]
		}
		s.Resume()
	})
}

// readPage returns the key at which to continue, or nil at the end of the range. excluded is nil unless the scan is partial.
func (r scanRange) readPage(reader state.Reader, l *layout.Layout, excluded *Gaps) (page scanPage, next []byte) {
	page.layout = l
	rowCount := 0
	visit := func(key, value []byte) bool {
		if r.end != nil && bytes.Compare(key, r.end) >= 0 {
			return false
		}
		if rowCount++; rowCount > scanPageSize {
			next = bytes.Clone(key)
			return false
		}
		r.addRow(&page, key, value)
		return true
	}
	if excluded == nil {
		reader.Scan(r.table, r.start, visit)
	} else {
		page.partial = &PartialResult{Excluded: *excluded}
		scanAroundDamage(reader, r.table, r.start, r.end, visit, func(first, last []byte) { page.partial.addGap(r.table, first, last) })
	}
	for _, id := range page.refundedOrders {
		key := id.AppendKey(nil)
		subtractLines := func() {
			if value := index.GetRow(reader, state.Outcomes, key); value != nil {
				order, _ := schema.DecodeRecord(value) // As in NewOrderScan.
				page.addLines(&order, -1)
			}
		}
		if excluded == nil {
			subtractLines()
		} else if !state.SkipDamage(reader).ReadIfIntact(subtractLines) {
			page.partial.addGap(state.Outcomes, key, key)
		}
	}
	return page, next
}
