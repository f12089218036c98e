package participant

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/state"
	"heathmoor.example/checkoutdb/internal/stream"
)

// findRow returns a row that has reservations, or nil.
func (p *Participant) findRow(name []byte) *reservedRow {
	return p.findRowByHash(state.NewRowHint(name).Hash, name)
}

func (p *Participant) findRowByHash(hash uint64, name []byte) *reservedRow {
	return p.escrow.rows.Find(hash, func(row *reservedRow) bool { return bytes.Equal(row.Name, name) })
}

// openRow returns a row with its reservations. If it has none, the caller must reserve it or call closeRow.
func (p *Participant) openRow(name []byte, hint state.RowHint) *reservedRow {
	if row := p.findRowByHash(hint.Hash, name); row != nil {
		return row
	}
	row := takeFree(&p.escrow.freeRows)
	row.Name, row.hint = name, hint
	row.exists = p.loadRow(&row.Row, &row.hint)
	return row
}

// closeRow forgets a row that has no reservations.
func (p *Participant) closeRow(row *reservedRow) {
	if row.reservationCount > 0 {
		return
	}
	p.escrow.rows.Remove(row.hint.Hash, row)
	*row = reservedRow{}
	addFree(&p.escrow.freeRows, row)
}

// evaluateChange returns the verdict on one change, with the decline of a No.
func (p *Participant) evaluateChange(change *stream.Change, row *reservedRow) (stream.Verdict, schema.Code) {
	absentCode, shortageCode := schema.UnknownSKU, schema.OutOfStock
	if p.isPayment {
		absentCode, shortageCode = schema.UnknownAccount, schema.InsufficientFunds
	}
	isOpening := p.isPayment && change.Kind == stream.Supply
	switch {
	case row.exists:
	case row.reservationCount > 0 && (!isOpening || row.isBeingCreated):
		return stream.Contended, schema.OK
	case !isOpening && change.Kind != stream.Create:
		return stream.No, absentCode
	}
	if change.Kind == stream.Purchase && !p.isPayment {
		if !row.OnSale {
			return stream.No, schema.NotOnSale
		}
		if row.Price != change.Price {
			return stream.No, schema.PriceChanged
		}
	}
	lowest, highest := row.Quantity-row.debit, row.Quantity+row.credit
	switch change.Kind {
	case stream.Purchase, stream.Withdraw:
		return compareBounds(change.Amount, lowest, highest, shortageCode)
	case stream.Return, stream.Supply:
		return compareBounds(change.Amount, schema.MaxAmount-highest, schema.MaxAmount-lowest, schema.LimitExceeded)
	}
	return stream.Yes, schema.OK
}

func compareBounds(amount, certain, possible int64, decline schema.Code) (stream.Verdict, schema.Code) {
	switch {
	case amount <= certain:
		return stream.Yes, schema.OK
	case amount > possible:
		return stream.No, decline
	}
	return stream.Contended, schema.OK
}

// openReservation opens the rows of a prepare, without reserving them.
func (p *Participant) openReservation(prepare *decodedPrepare) *reservation {
	r := takeFree(&p.escrow.freeReservations)
	r.encoded, r.createdAt, r.order, r.holds = prepare.encoded, prepare.CreatedAt, prepare.Order, slices.Grow(r.firstHolds[:0], len(prepare.Changes))
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		r.holds = append(r.holds, hold{p.openRow(change.Name, prepare.hints[i]), change.Kind, change.Amount})
	}
	return r
}

func (p *Participant) closeReservation(r *reservation) {
	for _, h := range r.holds {
		p.closeRow(h.row)
	}
	*r = reservation{}
	addFree(&p.escrow.freeReservations, r)
}

// reserve adds the holds of r to their rows. The creation of an existing row holds nothing.
func (p *Participant) reserve(s *source, id schema.AttemptID, r *reservation) {
	e := &p.escrow
	kept := r.holds[:0]
	for _, h := range r.holds {
		if h.kind == stream.Create && h.row.exists {
			p.closeRow(h.row)
			continue
		}
		if h.row.reservationCount == 0 {
			e.rows.Add(h.row.hint.Hash, h.row)
		}
		h.row.adjustBounds(&h, +1)
		kept = append(kept, h)
	}
	e.serial++
	e.all.reservationCount++
	r.id, r.holds, r.serial = id, kept, e.serial
	s.reservations.add(r)
}

// applyPrepare reserves all changes of a prepare or none.
func (p *Participant) applyPrepare(s *source, prepare *decodedPrepare) stream.Vote {
	r := p.openReservation(prepare)
	vote := stream.Vote{Sequence: prepare.Sequence, Verdict: stream.Yes}
	for i := 0; i < len(prepare.Changes) && vote.Verdict != stream.No; i++ {
		change, row := &prepare.Changes[i], r.holds[i].row
		if verdict, code := p.evaluateChange(change, row); verdict != stream.Yes {
			vote.Verdict, vote.Code, vote.Detail = verdict, code, change.Name
			isDebit := change.Kind == stream.Purchase || change.Kind == stream.Withdraw
			vote.IsShortage, vote.MaxQuantity = isDebit && row.exists && change.Amount > row.Quantity-row.debit, row.Quantity+row.credit
		} else if !p.isPayment && change.Kind == stream.Purchase && row.PurchaseLimit != schema.NoPurchaseLimit {
			r.detail = stream.AppendPurchaseLimit(r.detail, change.Name, row.PurchaseLimit-change.Amount)
		}
	}
	if vote.Verdict != stream.Yes {
		p.closeReservation(r)
		return vote
	}
	p.reserve(s, schema.AttemptID{Term: s.term, Sequence: prepare.Sequence}, r)
	if len(prepare.Changes) > 0 && prepare.Changes[0].Kind == stream.Create {
		r.detail = codec.AppendUint(nil, uint64(len(r.holds)))
	}
	vote.Detail = r.detail
	return vote
}

// applyDecision does nothing for an attempt without a reservation: its prepare was refused, or it is already resolved.
func (p *Participant) applyDecision(coordinator layout.GroupID, s *source, id schema.AttemptID, isCommit bool) {
	r := s.reservations.find(id)
	if r == nil {
		return
	}
	s.reservations.remove(r)
	var complete []*waiter
	for i := range r.holds {
		h := &r.holds[i]
		h.row.adjustBounds(h, -1)
		if !isCommit {
			complete = h.row.notify(r.serial, nil, complete)
			continue
		}
		commitHold(&h.row.Row, h)
		h.row.exists = true
		p.storeRow(&h.row.Row, &h.row.hint)
		if p.isPayment {
			p.recordCharge(coordinator, id, r, h)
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
