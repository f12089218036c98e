package participant

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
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
	if row.isLost {
		return commit.Contended, schema.OK
	}
	absentCode, shortageCode := schema.UnknownSKU, schema.OutOfStock
	if p.isPayment {
		absentCode, shortageCode = schema.UnknownAccount, schema.InsufficientFunds
	}
	isOpening := p.isPayment && change.Kind == commit.Supply
	switch {
	case row.exists:
	case row.creationCount > 0 || (row.credit > 0 || row.hasOverflowed) && !isOpening:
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
	lowest, highest := row.getBounds()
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
	case amount > possible || failpoint.Active == failpoint.DeclineOnContention:
		return commit.No, decline
	}
	return commit.Contended, schema.OK
}

// openReservation opens the rows of a prepare, without reserving them.
func (p *Participant) openReservation(prepare *decodedPrepare) *reservation {
	r, poolIndex := p.escrow.reservationPool.take()
	r.chargeFields, r.poolIndex, r.holds = prepare.getChargeFields(), poolIndex, slices.Grow(r.firstHolds[:0], len(prepare.Changes))
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		r.holds = append(r.holds, hold{p.openRow(change.Name, prepare.hints[i]), effect{change.Kind, change.Amount}})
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
func (p *Participant) reserve(r *reservation) {
	kept := r.holds[:0]
	for _, h := range r.holds {
		if h.kind == commit.Create && h.row.exists {
			p.closeRow(h.row)
			continue
		}
		if h.row.reservationCount == 0 {
			p.escrow.rows.Add(h.row.hint.Hash, h.row)
		}
		p.escrow.causeVersions.addHold(h)
		kept = append(kept, h)
	}
	r.holds, r.serial = kept, p.escrow.serial
	p.adjustHolds(r, +1)
}

// adjustHolds makes r count (sign +1) or no longer count (sign -1) in other votes.
func (p *Participant) adjustHolds(r *reservation, sign int64) {
	for _, h := range r.holds {
		h.row.adjustBounds(h.effect, sign)
	}
	if len(r.authorization) == 0 {
		return
	}
	if hash := p.hashAuthorization(r.holds[0].row.Name, r.authorization); sign > 0 {
		p.escrow.authorizations.Add(hash, r)
	} else {
		p.escrow.authorizations.Remove(hash, r)
	}
}

// vote evaluates a prepare whose reservation r does not count yet, and records a Yes in r.
func (p *Participant) vote(r *reservation, prepare *decodedPrepare) commit.Vote {
	vote := commit.Vote{Sequence: prepare.Sequence, Verdict: commit.Yes}
	if p.maintainer.Mode.IsInRestore() { // The rows are incomplete, and the restore would overwrite a change.
		return commit.Vote{Sequence: prepare.Sequence, Verdict: commit.Contended}
	}
	var createdCount uint64
	for i := 0; i < len(prepare.Changes) && vote.Verdict != commit.No; i++ {
		change, row := &prepare.Changes[i], r.holds[i].row
		switch verdict, code := p.evaluateChange(change, row, prepare.Authorization); {
		case verdict != commit.Yes:
			vote.Verdict, vote.Code, vote.Detail = verdict, code, change.Name
			vote.CauseVersion = p.escrow.causeVersions.getDeclineVersion(row, code, change.Amount)
			lowest, highest := row.getBounds()
			vote.IsShortage, vote.MaxQuantity = isDebit(change.Kind) && row.exists && !row.isLost && change.Amount > lowest, highest
		case change.Kind == commit.Create && !row.exists:
			createdCount++
			r.detail = codec.AppendUint(r.detail[:0], createdCount)
		}
		if !p.isPayment && change.Kind == commit.Purchase && row.exists && row.PurchaseLimit != schema.NoPurchaseLimit {
			r.detail = commit.AppendPurchaseLimit(r.detail, change.Name, row.PurchaseLimit-change.Amount)
		}
	}
	if vote.Verdict == commit.Yes {
		r.isAccepted, vote.Detail = true, r.detail
		if !p.isPayment && len(r.detail) > 0 {
			vote.CauseVersion = p.escrow.causeVersions.getLimitVersion(r)
		}
	}
	return vote
}

func (p *Participant) applyPrepare(coordinator layout.GroupID, s *source, prepare *decodedPrepare) commit.Vote {
	pending := p.escrow.addPending(s, schema.AttemptID{Term: s.term, Sequence: prepare.Sequence}, prepare.encoded)
	return p.tryReserve(coordinator, pending, prepare, nil)
}

// tryReserve reserves all changes of a prepare or none. previous is the queue that it has just left, or nil.
func (p *Participant) tryReserve(coordinator layout.GroupID, pending *pendingPrepare, prepare *decodedPrepare, previous *prepareQueue) commit.Vote {
	r := p.openReservation(prepare)
	vote := p.vote(r, prepare)
	if change := p.findBlockedChange(pending, prepare, &vote, previous); change != nil {
		vote.IsStalled = p.enqueuePrepare(coordinator, pending, change).isStalled
		r.isAccepted, vote.Verdict, vote.Detail, vote.PurchaseLimits = false, commit.Queued, change.Name, r.detail
	}
	if r.isAccepted {
		pending.reservation = r
		p.reserve(r)
	} else {
		p.closeReservation(r)
	}
	return vote
}
