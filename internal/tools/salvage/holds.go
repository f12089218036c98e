package salvage

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// No participant stores a hold, so its records are all that is known of it. Each kept hold gets at most one end.

type activeHold struct {
	schema.HoldView
	// isUnproven means that only tails have it, so it may have been aborted.
	isUnproven bool
}

// linkHolds requires that the attempts ascend. An order is never voided for its hold: it has a charge, and may be shipped.
func (s *slotMerge) linkHolds() {
	for _, operation := range []schema.Operation{schema.Checkout, schema.ReleaseHold} {
		for _, a := range s.attempts {
			if _, hasHold := schema.PeekHold(a.record.Request); hasHold && a.isKept && a.operation == operation {
				s.linkHold(a)
			}
		}
	}
}

func (s *slotMerge) linkHold(a *attempt) {
	request := s.decodeRequest(a)
	hold := s.attemptByID[request.Order.Attempt]
	isActive := hold != nil && hold.isKept && hold.isCommit(schema.Hold) && hold.holdEnd == nil
	switch {
	case a.record.Code != schema.OK:
		if a.operation == schema.ReleaseHold && (hold == nil || hold.holdEnd == nil || hold.holdEnd.id.Attempt != request.Cart.Hold.UsedBy) {
			s.voidRecord(a, "the order that used its hold is lost")
		}
	case request.Cart.Hold.IsDetached():
	case isActive:
		hold.holdEnd = a
		s.postWriteOffs(request)
	case a.operation == schema.ReleaseHold:
		s.voidRecord(a, "its hold is lost, or has another end")
	default:
		request.Cart.Hold.ExpiresAt = 0
		a.record.Request = request.Append(nil)
		a.encoded = a.record.Append(nil)
	}
}

// postWriteOffs takes the end of a kept hold.
func (s *slotMerge) postWriteOffs(end *schema.Request) {
	for _, line := range end.Cart.Lines {
		if end.WritesOff(line.SKU) {
			sku := s.getSKU(line.SKU)
			sku.outflow, sku.writtenOff, sku.isReferenced = sku.outflow+line.Quantity, sku.writtenOff+line.Quantity, true
		}
	}
}

// postHold takes a kept hold. The order of a used one posts its own lines.
func (s *slotMerge) postHold(a *attempt) {
	if a.holdEnd != nil {
		return
	}
	record, request := a.record, new(schema.Request)
	_ = request.Decode(bytes.Clone(record.Request)) // addRecord has decoded it.
	hold := schema.NewHoldView(&record, request)
	_, tailHolder := s.findTailEntry(a)
	s.activeHolds = append(s.activeHolds, activeHold{hold, tailHolder != nil})
	for _, line := range hold.Lines {
		sku := s.getSKU(line.SKU)
		sku.outflow, sku.isReferenced = sku.outflow+line.Quantity, true
	}
}

// releaseUncoveredHolds ends the active holds of SKUs whose stock would be negative: unproven ones, and then the oldest, as after a lost release.
// A compensation would instead leave units that do not exist, once those holds expire.
func (m *merger) releaseUncoveredHolds() {
	slices.SortStableFunc(m.activeHolds, func(a, b activeHold) int {
		switch {
		case a.isUnproven == b.isUnproven:
			return int(a.CreatedAt - b.CreatedAt)
		case a.isUnproven:
			return -1
		}
		return 1
	})
	for _, hold := range m.activeHolds {
		i := slices.IndexFunc(hold.Lines, func(line schema.Line) bool { return m.skus[string(line.SKU)].computeQuantity() < 0 })
		if i < 0 {
			continue
		}
		for _, line := range hold.Lines {
			m.skus[string(line.SKU)].outflow -= line.Quantity
		}
		request := hold.NewRelease()
		record := schema.Record{Attempt: m.nextAttempt, CreatedAt: max(m.now.UnixMilli(), hold.CreatedAt), Request: request.Append(nil)}
		m.nextAttempt.Sequence++
		m.emitItem(layout.Order, schema.RecordSection, hold.ID.Slot, record.GetOrderID(), record.Append(nil))
		m.corrections.add(HoldReleased, Correction{CustomerID: string(hold.Customer), SKU: string(hold.Lines[i].SKU)},
			"the hold %s of %q is ended, because the stock of %q does not cover it", hold.ID, hold.Customer, hold.Lines[i].SKU)
	}
}
