package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// applyDecision does nothing for an attempt without a reservation: its prepare was refused, or it is already resolved.
func (p *Participant) applyDecision(coordinator layout.GroupID, s *source, id schema.AttemptID, isCommit bool) {
	r := s.reservations.find(id)
	if r == nil {
		return
	}
	s.reservations.remove(r)
	if isCommit {
		s.tally.Add(id)
	}
	if len(r.authorization) > 0 {
		p.escrow.authorizations.Remove(p.hashAuthorization(r.holds[0].row.Name, r.authorization), r)
	}
	var complete []*waiter
	for i := range r.holds {
		h := &r.holds[i]
		h.row.adjustBounds(h, -1)
		if !isCommit {
			complete = h.row.notify(r.serial, nil, complete)
			continue
		}
		if p.saved.values != nil && !h.isCard() {
			p.saveBeforeCommit(s, id, h)
		}
		if commitHold(&h.row.Row, h) {
			h.row.exists = true
			p.storeRow(&h.row.Row, &h.row.hint)
		}
		if p.isPayment {
			p.recordCharge(coordinator, r, h)
		}
		complete = h.row.notify(r.serial, h, complete)
	}
	p.escrow.all.reservationCount--
	complete = p.escrow.all.notify(r.serial, nil, complete)
	p.closeReservation(r)
	for _, w := range complete {
		for _, callback := range w.callbacks {
			callback(&w.row, w.exists)
		}
	}
}

// commitHold changes row as the commit of h does. A card's hold leaves the account alone: it only makes the customer's reads wait.
func commitHold(row *schema.Row, h *hold) (isRowChanged bool) {
	switch h.kind {
	case commit.Purchase:
		row.Quantity -= h.amount
	case commit.Return:
		row.Quantity += h.amount
	case commit.Withdraw:
		row.Quantity, row.Supplied = row.Quantity-h.amount, (row.Supplied-h.amount)&schema.MaxAmount
	case commit.Supply, commit.Create:
		row.Quantity, row.Supplied = row.Quantity+h.amount, (row.Supplied+h.amount)&schema.MaxAmount
	case commit.WriteOff:
		row.WrittenOff = (row.WrittenOff + h.amount) & schema.MaxAmount
	}
	return !h.isCard()
}
