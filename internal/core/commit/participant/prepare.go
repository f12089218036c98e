package participant

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// evaluateChange returns the verdict on one change, with the decline of a No.
func (p *Participant) evaluateChange(change *commit.Change, row *reservedRow, authorization []byte) (commit.Verdict, schema.Code) {
	switch change.Kind {
	case commit.CardPurchase:
		return p.evaluateAuthorization(change.Name, authorization)
	case commit.CardReturn:
		return commit.Yes, schema.OK
	}
	absentCode, shortageCode := schema.UnknownSKU, schema.OutOfStock
	if p.isPayment {
		absentCode, shortageCode = schema.UnknownAccount, schema.InsufficientFunds
	}
	isOpening := p.isPayment && change.Kind == commit.Supply
	switch {
	case row.exists:
	case row.isBeingCreated || row.credit > 0 && !isOpening:
		return commit.Contended, schema.OK
	case !isOpening && change.Kind != commit.Create:
		return commit.No, absentCode
	}
	if change.Kind == commit.Purchase && !p.isPayment {
		if !row.OnSale {
			return commit.No, schema.NotOnSale
		}
		if row.Price != change.Price {
			return commit.No, schema.PriceChanged
		}
	}
	lowest, highest := row.Quantity-row.debit, row.Quantity+row.credit
	switch change.Kind {
	case commit.Purchase, commit.Withdraw:
		return compareBounds(change.Amount, lowest, highest, shortageCode)
	case commit.Return, commit.Supply:
		return compareBounds(change.Amount, schema.MaxAmount-highest, schema.MaxAmount-lowest, schema.LimitExceeded)
	}
	return commit.Yes, schema.OK
}

func compareBounds(amount, certain, possible int64, decline schema.Code) (commit.Verdict, schema.Code) {
	switch {
	case amount <= certain:
		return commit.Yes, schema.OK
	case amount > possible:
		return commit.No, decline
	}
	return commit.Contended, schema.OK
}

// openReservation opens the rows of a prepare, without reserving them.
func (p *Participant) openReservation(prepare *decodedPrepare) *reservation {
	r, poolIndex := p.escrow.reservationPool.take()
	r.encoded, r.createdAt, r.poolIndex, r.holds = prepare.encoded, prepare.CreatedAt, poolIndex, slices.Grow(r.firstHolds[:0], len(prepare.Changes))
	r.authorization = prepare.Authorization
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
		if h.kind == commit.Create && h.row.exists {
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
	if len(r.authorization) > 0 {
		e.authorizations.Add(p.hashAuthorization(r.holds[0].row.Name, r.authorization), r)
	}
}

// applyPrepare reserves all changes of a prepare or none.
func (p *Participant) applyPrepare(s *source, prepare *decodedPrepare) commit.Vote {
	r := p.openReservation(prepare)
	vote := commit.Vote{Sequence: prepare.Sequence, Verdict: commit.Yes}
	for i := 0; i < len(prepare.Changes) && vote.Verdict != commit.No; i++ {
		change, row := &prepare.Changes[i], r.holds[i].row
		if verdict, code := p.evaluateChange(change, row, prepare.Authorization); verdict != commit.Yes {
			vote.Verdict, vote.Code, vote.Detail = verdict, code, change.Name
			isDebit := change.Kind == commit.Purchase || change.Kind == commit.Withdraw
			vote.IsShortage, vote.MaxQuantity = isDebit && row.exists && change.Amount > row.Quantity-row.debit, row.Quantity+row.credit
		} else if !p.isPayment && change.Kind == commit.Purchase && row.PurchaseLimit != schema.NoPurchaseLimit {
			r.detail = commit.AppendPurchaseLimit(r.detail, change.Name, row.PurchaseLimit-change.Amount)
		}
	}
	if vote.Verdict != commit.Yes {
		p.closeReservation(r)
		return vote
	}
	p.reserve(s, schema.AttemptID{Term: s.term, Sequence: prepare.Sequence}, r)
	if len(prepare.Changes) > 0 && prepare.Changes[0].Kind == commit.Create {
		r.detail = codec.AppendUint(nil, uint64(len(r.holds)))
	}
	vote.Detail = r.detail
	return vote
}
