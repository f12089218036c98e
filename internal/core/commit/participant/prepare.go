package participant

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/payment"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// openReservation opens the rows of a prepare, without reserving them.
func (p *Participant) openReservation(prepare *decodedPrepare) *escrow.Reservation {
	r := p.book.NewReservation(len(prepare.Changes))
	prepare.copyRecordFields(&r.RecordFields)
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		r.Changes = append(r.Changes, escrow.ReservedChange{Row: p.openRow(change.Name, prepare.hints[i]), Effect: getEffect(change)})
	}
	if len(r.Authorization) > 0 {
		r.AuthorizationHash = payment.HashAuthorization(p.index.Hasher, prepare.Changes[0].Name, r.Authorization)
	}
	return r
}

func getEffect(change *commit.Change) escrow.Effect {
	return escrow.Effect{Kind: change.Kind, Amount: change.Amount}
}

// mayVote is false while the rows are incomplete, and a restore would overwrite a change, and during a cutover.
// Every vote is then Contended.
func (p *Participant) mayVote() bool {
	return !p.maintainer.Mode.IsInRestore() && p.resharder.GetPhase() == reshard.Serving
}

func (p *Participant) applyPrepare(coordinator layout.GroupID, s *source, prepare *decodedPrepare) {
	pending := p.prepares.addPending(s, schema.AttemptID{Term: s.term, Sequence: prepare.Sequence}, prepare.encoded)
	var vote commit.Vote
	p.tryReserve(&vote, coordinator, pending, prepare, nil)
	p.votes = vote.Append(p.votes)
}

func (p *Participant) addPeriod(vote *commit.Vote, r *escrow.Reservation) {
	if r.Period.EndsAt != 0 && p.outbox.VersionGate.Allows(version.Second) {
		vote.Period = r.Period
	}
}

// tryReserve reserves all changes of a prepare or none, and fills vote. previous is the wait that it has just ended, or nil.
func (p *Participant) tryReserve(vote *commit.Vote, coordinator layout.GroupID, pending *pendingPrepare, prepare *decodedPrepare, previous *queuedPrepare) {
	r := p.openReservation(prepare)
	vote.Sequence, vote.Verdict = prepare.Sequence, commit.Contended
	if p.mayVote() {
		p.book.FillVote(vote, r, &prepare.Prepare, p.rules)
		p.addPeriod(vote, r)
	}
	if change := p.findBlockedChange(pending, prepare, vote, previous); change != nil {
		vote.IsStalled = p.enqueuePrepare(coordinator, pending, prepare, change, previous).isStalled
		r.IsAccepted, vote.Verdict, vote.Detail, vote.PurchaseLimits = false, commit.Queued, change.Name, r.Detail
	}
	if r.IsAccepted {
		pending.reservation = r
		p.book.Reserve(r, p.prepares.serial)
	} else {
		p.book.Discard(r)
	}
}
