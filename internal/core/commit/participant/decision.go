package participant

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (p *Participant) abortPrepare(s *source, id schema.AttemptID) {
	if pending := s.takePending(id); pending != nil {
		p.releaseReservation(pending, false)
	}
}

// commitReservation is the leader's commit.
func (p *Participant) commitReservation(coordinator layout.GroupID, s *source, id schema.AttemptID) {
	pending := s.takePending(id)
	if pending == nil {
		return
	}
	r := pending.reservation
	if r == nil {
		panic(fmt.Sprintf("group %s: attempt %v of group %d committed, although this leader refused it", p.group.Name, id, coordinator))
	}
	for _, h := range r.holds {
		if !h.isCard() {
			p.requireValue(h.row)
		}
		p.commitEffect(coordinator, s, id, &r.chargeFields, &h.row.storedRow, h.effect)
	}
	s.digest.AddAttempt(id)
	p.releaseReservation(pending, true)
}

func (p *Participant) releaseReservation(pending *pendingPrepare, isCommit bool) {
	if pending.queued != nil {
		pending.queued.pending = nil
	}
	var complete []*waiter
	if r := pending.reservation; r != nil {
		p.adjustHolds(r, -1)
		for i := range r.holds {
			var committed *effect
			if isCommit {
				committed = &r.holds[i].effect
			}
			complete = r.holds[i].row.notify(r.serial, committed, complete)
		}
		p.closeReservation(r)
	}
	p.escrow.finishPending(pending, complete)
}

// commitEffect makes all changes to the store that one row's part of a commit causes, on any replica.
func (p *Participant) commitEffect(coordinator layout.GroupID, s *source, id schema.AttemptID, fields *chargeFields, row *storedRow, e effect) {
	if e.kind == commit.Create && row.exists {
		return
	}
	if !e.isCard() {
		if p.saved.values != nil {
			p.saveBeforeCommit(s, id, row, e)
		}
		e.changeRow(&row.Row)
		row.exists = true
		p.storeRow(&row.Row, &row.hint)
	}
	p.recordTransfer(coordinator, s, id, fields, row.Name, e)
	if p.isPayment {
		p.recordCharge(coordinator, id, fields, row.Name, e)
	}
}

func (e effect) changeRow(row *schema.Row) {
	switch e.kind {
	case commit.Purchase:
		row.Quantity -= e.amount
	case commit.Return:
		row.Quantity += e.amount
	case commit.Withdraw:
		row.Quantity, row.Supplied = row.Quantity-e.amount, (row.Supplied-e.amount)&schema.MaxAmount
	case commit.Supply, commit.Create:
		row.Quantity, row.Supplied = row.Quantity+e.amount, (row.Supplied+e.amount)&schema.MaxAmount
	case commit.WriteOff:
		row.WrittenOff = (row.WrittenOff + e.amount) & schema.MaxAmount
	}
}
