package salvage

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *slotMerge) reconcile() {
	s.voidAbortedRecords()
	s.compareCopies()
	s.selectRecords()
	slices.SortFunc(s.attempts, func(a, b *attempt) int { return a.id.Attempt.Compare(b.id.Attempt) })
	s.renumberRefunds()
	s.orderRefundEvents()
	s.linkHolds()
	s.deriveFromRecords()
	s.finishSlotRows()
	s.findKeylessCopies()
}

func (s *slotMerge) compareCopies() {
	orderCopies, paymentCopies := s.copiesByKind[layout.Order], s.copiesByKind[layout.Payment]
	for _, a := range s.attempts {
		s.differences.addHolders(orderCopies, a.recordHolders, schema.RecordSection, func() string { return s.describeRecord(a) })
		s.differences.addHolders(paymentCopies, a.chargeHolders, schema.ChargeSection, func() string { return "the charge of order " + a.id.String() })
		for _, variant := range a.variants {
			s.differences.addHolders(orderCopies, variant.recordHolders, schema.RecordSection, func() string { return s.describeRecord(variant) })
			s.voidRecord(variant, "its ID belongs to "+s.describeRecord(a))
		}
	}
}

// idempotencyKey is what the record of a keyed write occupies.
type idempotencyKey struct {
	isOfSKU    bool
	owner, key string
}

func (a *attempt) getIdempotencyKey() idempotencyKey {
	return idempotencyKey{a.operation == schema.Adjustment, string(a.owner), string(a.key)}
}

// selectRecords keeps the records of the order groups, and then the transfers that only participants have. A later one gives
// way if an earlier one has its key: a client has then retried the write in another history. So does a decline in a tail.
func (s *slotMerge) selectRecords() {
	var usable copySet
	for i, c := range s.copiesByKind[layout.Order] {
		if !c.isRejected {
			usable |= 1 << i
		}
	}
	var recovered, tailDeclines, undecided []*attempt
	first, byKey := usable&-usable, map[idempotencyKey]*attempt{}
	isFromOneCopy := !slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.encoded != nil && a.recordHolders&first == 0 })
	keep := func(a *attempt) {
		if isFromOneCopy { // Its keys are distinct.
			a.isKept = true
		} else if other := byKey[a.getIdempotencyKey()]; other != nil {
			s.voidRecord(a, "its key belongs to "+s.describeRecord(other))
		} else {
			byKey[a.getIdempotencyKey()], a.isKept = a, true
		}
	}
	for _, a := range s.attempts {
		switch {
		case a.encoded == nil:
		case a.recordHolders&usable != 0:
			if _, holder := s.findTailEntry(a); holder != nil && a.record.Code != schema.OK {
				tailDeclines = append(tailDeclines, a)
			} else {
				keep(a)
			}
		case len(a.transferHolders) > 0 || a.isSupplyChange() && s.isInAnyBackup(a):
			recovered = append(recovered, a)
		case a.recordHolders != 0:
			s.voidRecord(a, "it is only in a rejected history")
		case a.isUndecided:
			undecided = append(undecided, a)
		}
	}
	s.linkRefunds(s.attempts)
	for _, a := range recovered {
		keep(a)
		if s.linkRefunds([]*attempt{a}); a.isKept {
			s.corrections.add(RecordRecovered, s.newCorrection(a), "%s was only in a participant, and its key replays again", s.describeRecord(a))
		}
	}
	for _, a := range tailDeclines {
		keep(a)
	}
	for _, a := range undecided {
		if byKey[a.getIdempotencyKey()] == nil {
			byKey[a.getIdempotencyKey()] = a
			s.corrections.add(UndecidedTransfer, s.newCorrection(a),
				"%s was prepared, but no source has its decision, so it is not applied; if it was acknowledged, send it again with that key", s.describeRecord(a))
		}
	}
}

func (s *slotMerge) voidRecord(a *attempt, reason string) {
	a.isKept = false
	s.corrections.add(RecordVoided, s.newCorrection(a), "%s is left out, because %s", s.describeRecord(a), reason)
}

func (s *slotMerge) newCorrection(a *attempt) Correction {
	request := s.decodeRequest(a)
	c := Correction{CustomerID: string(a.owner), Key: string(a.key), Amount: request.Amount}
	switch {
	case a.operation == schema.Adjustment:
		c.CustomerID, c.SKU = "", c.CustomerID
	case a.operation == schema.Refund:
		c.OrderID = request.Order.String()
		if part := request.Refunded; part != nil && part.IsRequested {
			c.Amount = part.Amount
		}
	case a.operation == schema.Hold:
		c.Amount = 0
	case a.operation == schema.ReleaseHold:
		c.Key = ""
	case a.isCommit(schema.Checkout):
		c.OrderID, c.Amount = a.id.String(), request.Cart.GetTotal()
	}
	return c
}

var operationNames = map[schema.Operation]string{
	schema.Checkout: "checkout", schema.Deposit: "deposit", schema.Withdrawal: "withdrawal",
	schema.Adjustment: "adjustment", schema.Refund: "refund", schema.Cancel: "cancellation",
	schema.Hold: "hold", schema.ReleaseHold: "release",
}

func (s *slotMerge) describeRecord(a *attempt) string {
	c, text := s.newCorrection(a), "the "+operationNames[a.operation]
	if c.Amount != 0 {
		text += fmt.Sprintf(" of %d", c.Amount)
	}
	if c.OrderID != "" {
		text += " (order " + c.OrderID + ")"
	}
	if a.record.Code != schema.OK {
		text += " (" + a.record.Code.String() + ")"
	}
	if a.operation == schema.ReleaseHold {
		return fmt.Sprintf("%s of the hold %s of %q", text, schema.HoldID(s.decodeRequest(a).Order), a.owner)
	}
	if len(a.key) == 0 {
		return fmt.Sprintf("%s for %q", text, a.owner)
	}
	return fmt.Sprintf("%s for %q with the key %q", text, a.owner, a.key)
}
