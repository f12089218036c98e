package participant

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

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
	r, poolIndex := p.escrow.reservationPool.take()
	r.encoded, r.createdAt, r.poolIndex, r.holds = prepare.encoded, prepare.CreatedAt, poolIndex, slices.Grow(r.firstHolds[:0], len(prepare.Changes))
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
	p.escrow.reservationPool.release(r.poolIndex)
	*r = reservation{}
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
