package participant

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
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
	for _, change := range r.Changes {
		if !change.IsCard() && p.requireValue(change.Row) {
			p.deferEffect(coordinator, s, id, &r.RecordFields, change.Row.Name, change.Effect)
		} else {
			p.commitEffect(coordinator, s, id, &r.RecordFields, &change.Row.StoredRow, change.Effect)
		}
	}
	s.digest.AddAttempt(id)
	p.releaseReservation(pending, true)
}

func (p *Participant) releaseReservation(pending *pendingPrepare, isCommit bool) {
	if pending.queued != nil {
		p.observeDecision(pending.queued)
	}
	var complete escrow.CompletedWaits
	if pending.reservation != nil {
		complete = p.book.Release(pending.reservation, isCommit)
	}
	p.prepares.finishPending(pending, complete)
}

// commitEffect makes all changes to the store that one row's part of a commit causes, on any replica.
func (p *Participant) commitEffect(coordinator layout.GroupID, s *source, id schema.AttemptID, fields *escrow.RecordFields, row *escrow.StoredRow, e escrow.Effect) {
	if e.Kind == commit.Create && row.Exists {
		return
	}
	if !e.IsCard() {
		if p.saved.values != nil {
			p.saveBeforeCommit(s, id, row, e)
		}
		e.ChangeRow(&row.Row)
		row.Exists = true
		p.storeRow(&row.Row, &row.Hint)
	}
	p.recordEffect(coordinator, s, id, fields, row.Name, e)
}

// recordEffect is commitEffect without the change of the row.
func (p *Participant) recordEffect(coordinator layout.GroupID, s *source, id schema.AttemptID, fields *escrow.RecordFields, rowName []byte, e escrow.Effect) {
	p.recordTransfer(coordinator, s, id, fields, rowName, e)
	p.rules.RecordCommit(coordinator, id, fields, rowName, e)
	if e.Kind == commit.Return || e.Kind == commit.CardReturn {
		p.refundCount++
	}
}
