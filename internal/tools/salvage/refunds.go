package salvage

import (
	"cmp"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (a *attempt) addChargeRefund(refund schema.AttemptID) {
	if a.chargeRefunds == nil {
		a.chargeRefunds = map[schema.AttemptID]bool{}
	}
	a.chargeRefunds[refund] = true
}

// decodeRefund returns the request of a refund that has its order, what it returns, and the order's cart.
func decodeRefund(a *attempt) (refund *schema.Request, part *schema.RefundedPart, cart *schema.Cart) {
	refund, checkout := new(schema.Request), new(schema.Request)
	_, _ = refund.Decode(a.record.Request), checkout.Decode(a.order.record.Request) // addRecord has decoded both.
	return refund, refund.GetRefundedPart(&checkout.Cart), &checkout.Cart
}

// addToOrder adds a refund to the refundStatus of its order, unless it returns a decline.
func addToOrder(a *attempt) schema.Code {
	_, part, cart := decodeRefund(a)
	if a.order.refundStatus == nil {
		a.order.refundStatus = new(schema.RefundStatus)
	}
	progress, code := a.order.refundStatus.ComputeProgress(cart, part)
	if code == schema.OK {
		*a.order.refundStatus = schema.NewRefundStatus(progress, a.record.CreatedAt)
	}
	return code
}

// linkRefunds gives each kept refund its order, or voids it.
func (s *slotMerge) linkRefunds(attempts []*attempt) {
	for _, a := range attempts {
		if !a.isKept || !a.isCommit(schema.Refund) {
			continue
		}
		if a.order = s.attemptByID[s.decodeRequest(a).Order.Attempt]; a.order == nil || !a.order.isKept || !a.order.isCommit(schema.Checkout) {
			s.voidRecord(a, "its order is lost")
		} else if code := addToOrder(a); code == schema.AlreadyRefunded {
			s.voidRecord(a, "its order has another refund")
		} else if code != schema.OK {
			s.voidRecord(a, "it exceeds what other refunds leave of its order")
		}
	}
}

// renumberRefunds recomputes the sums in each kept refund, which change if an earlier one is lost or is from another history.
// No response has them, so replays stay the same. It requires that the attempts ascend.
func (s *slotMerge) renumberRefunds() {
	for _, a := range s.attempts {
		a.refundStatus = nil
	}
	for _, a := range s.attempts {
		if !a.isKept || !a.isCommit(schema.Refund) {
			continue
		}
		if addToOrder(a) != schema.OK { // Only a refund of nothing could now follow the closing one.
			s.voidRecord(a, "its order has another refund")
		} else if refund, part, _ := decodeRefund(a); refund.Refunded != nil {
			part.Progress = a.order.refundStatus.Progress
			a.record.Request = refund.Append(nil)
			a.encoded = a.record.Append(nil)
		}
	}
}

// orderRefundEvents moves an event before the later refunds of its order, so that the feed has the order of renumberRefunds.
// Events with one position are emitted in the order of their attempts.
func (s *slotMerge) orderRefundEvents() {
	nextPositions := map[*attempt]uint64{}
	for _, a := range slices.Backward(s.attempts) {
		order := cmp.Or(a.order, a)
		if next := nextPositions[order]; next != 0 && (a.feedPosition == 0 || a.feedPosition > next) {
			a.feedPosition = next
		}
		if a.isKept && a.isCommit(schema.Refund) {
			nextPositions[order] = a.feedPosition
		}
	}
}

func (s *slotMerge) postRefund(a *attempt) {
	request, part, cart := decodeRefund(a)
	refund := schema.RefundRow{Attempt: a.id.Attempt, Order: a.order.id, CreatedAt: a.record.CreatedAt, Progress: part.Progress}
	s.buffer = refund.Append(s.buffer[:0])
	s.emitItem(layout.Payment, schema.RefundSection, s.slot, refund.Order, s.buffer)
	s.emitTransfer(layout.Payment, a.owner, &a.record)
	if !cart.Payment.IsCard() {
		s.getAccount(a.owner).outflow -= part.Amount
	}
	for i, line := range part.Lines {
		if sku := s.getSKU(line.SKU); request.Restock {
			sku.outflow -= line.Quantity
		} else {
			sku.writtenOff += line.Quantity
		}
		if !slices.ContainsFunc(part.Lines[:i], func(earlier schema.Line) bool { return string(earlier.SKU) == string(line.SKU) }) {
			s.emitTransfer(layout.Inventory, line.SKU, &a.record)
		}
	}
	if isWholeInCharge := part.Progress.IsWhole() && a.order.chargeRefunds[schema.AttemptID{}]; !isWholeInCharge && !a.order.chargeRefunds[a.id.Attempt] {
		s.corrections.add(RefundRecovered, s.newCorrection(a), "the charge lacked %s", s.describeRecord(a))
	}
}

// reportVoidedRefunds reports the refunds of an order's charge that have no record. One whose record is voided has its own report.
func (s *slotMerge) reportVoidedRefunds(order *attempt) {
	for _, id := range slices.SortedFunc(maps.Keys(order.chargeRefunds), schema.AttemptID.Compare) {
		refund := s.attemptByID[id]
		isReplaced := order.refundStatus != nil && order.refundStatus.IsRefunded
		if !isReplaced && (refund == nil || refund.encoded == nil || order.refundStatus == nil) {
			s.corrections.add(RefundVoided, s.newCorrection(order), "the charge of %s was refunded, but no source has the refund's record; send the refund again", s.describeRecord(order))
		}
	}
}
