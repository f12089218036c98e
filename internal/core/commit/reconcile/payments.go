package reconcile

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// When an earlier release accepted a loss, it made the commit digests equal, and some kept no record of that. Only the rows
// still show it. Each order group therefore compares its orders and refunds with its payment groups' once.

// scanPageSize bounds how long a read holds the store's files.
const scanPageSize = 50_000

// StartReadFunc is state.Store's StartRead, except that it may omit done to end a scan.
type StartReadFunc func(read func(state.Reader), done func(isComplete bool))

// PaymentScan computes digests of the payments and refunds of one order group, by payment group. It covers the attempts
// of the terms before one, so it can run beside writes once those are resolved.
type PaymentScan struct {
	Digests   PeerDigests
	layout    *layout.Layout
	startRead StartReadFunc
	// ranges has what remains to be read.
	ranges    []scanRange
	isReading bool
}

type scanRange struct {
	table state.Table
	// end is nil for the end of the table.
	start, end []byte
	// findPayment has no state of its own, so it can run in any goroutine.
	findPayment func(value []byte) (order schema.OrderID, isRefund, isFound bool)
}

// NewOrderScan returns a scan of an order group's store.
func NewOrderScan(l *layout.Layout, endTerm uint64, startRead StartReadFunc) *PaymentScan {
	findPayment := func(value []byte) (schema.OrderID, bool, bool) {
		record, _ := schema.DecodeRecord(value) // A checksum has covered it since it was encoded.
		entry, hasEvent := schema.NewFeedEntry(&record)
		return entry.Order, entry.IsRefund(), hasEvent
	}
	outcomes := scanRange{state.Outcomes, nil, schema.AttemptID{Term: endTerm}.AppendKey(nil), findPayment}
	return &PaymentScan{layout: l, startRead: startRead, ranges: []scanRange{outcomes}}
}

// NewChargeScan returns a scan of a payment group's store, for the customers of coordinator.
func NewChargeScan(l *layout.Layout, coordinator layout.GroupID, endTerm uint64, startRead StartReadFunc) *PaymentScan {
	findCharge := func(value []byte) (schema.OrderID, bool, bool) {
		charge, _ := schema.DecodeCharge(value) // As in NewOrderScan.
		return charge.GetOrderID(), false, true
	}
	findRefund := func(value []byte) (schema.OrderID, bool, bool) {
		refund, _ := schema.DecodeRefundRow(value) // As in NewOrderScan.
		return refund.Order, true, refund.Attempt.Term < endTerm && l.FindGroup(layout.Order, refund.Order.Slot) == coordinator
	}
	prefix := index.AppendCoordinatorPrefix(nil, coordinator)
	charges := scanRange{state.Charges, prefix, schema.AttemptID{Term: endTerm}.AppendKey(bytes.Clone(prefix)), findCharge}
	return &PaymentScan{layout: l, startRead: startRead, ranges: []scanRange{charges, {state.Refunds, nil, nil, findRefund}}}
}

// IsFinished reports whether Digests is complete.
func (s *PaymentScan) IsFinished() bool { return len(s.ranges) == 0 }

// Resume starts the scan, or repeats a read that needed damaged data. The scan then continues by itself.
func (s *PaymentScan) Resume() {
	if s.isReading || s.IsFinished() {
		return
	}
	s.isReading = true
	l, remaining := s.layout, s.ranges[0]
	var page PeerDigests
	var next []byte
	s.startRead(func(reader state.Reader) { page, next = remaining.scanPage(reader, l) }, func(isComplete bool) {
		if s.isReading = false; !isComplete {
			return
		}
		for group, digest := range page.byGroup {
			sum := s.Digests.GetDigest(layout.GroupID(group))
			sum.Count, sum.Checksum = sum.Count+digest.Count, sum.Checksum+digest.Checksum
		}
		if s.ranges[0].start = next; next == nil {
			s.ranges = s.ranges[1:]
		}
		s.Resume()
	})
}

// scanPage returns the key at which to continue, or nil at the end of the range.
func (r scanRange) scanPage(reader state.Reader, l *layout.Layout) (digests PeerDigests, next []byte) {
	rowCount := 0
	reader.Scan(r.table, r.start, func(key, value []byte) bool {
		if r.end != nil && bytes.Compare(key, r.end) >= 0 {
			return false
		}
		if rowCount++; rowCount > scanPageSize {
			next = bytes.Clone(key)
			return false
		}
		if order, isRefund, isFound := r.findPayment(value); isFound {
			digests.GetDigest(l.FindGroup(layout.Payment, order.Slot)).addHash(schema.HashPayment(order, isRefund))
		}
		return true
	})
	return digests, next
}
