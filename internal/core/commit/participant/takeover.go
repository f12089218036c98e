package participant

import (
	"fmt"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
)

// reservePending gives a new leader its reservations. It cannot know which pending prepares its predecessors accepted,
// so it reserves all, which can only turn other votes into Contended. Then it votes on each against all others, for
// the coordinators that lack the earlier vote. That must precede its first read or write, which could change the vote.
func (p *Participant) reservePending() {
	var all []*pendingPrepare
	for _, coordinator := range slices.Sorted(maps.Keys(p.prepares.sources)) {
		all = slices.AppendSeq(all, p.prepares.sources[coordinator].pending.listAll())
	}
	for _, pending := range all {
		pending.reservation = p.openReservation(p.mustDecode(pending))
		p.book.Reserve(pending.reservation, p.prepares.serial)
	}
	for _, pending := range all {
		p.voteAgain(pending.reservation, p.mustDecode(pending))
	}
	for i := 0; i < len(all) && p.traits.IsShared; i++ {
		all[i].reservation.LimitInheritedDebits()
	}
}

// mustDecode returns a result that is valid until its next call.
func (p *Participant) mustDecode(pending *pendingPrepare) *decodedPrepare {
	prepare := &p.chunk.prepares[0]
	if err := prepare.decode(pending.encoded); err != nil {
		panic(fmt.Sprintf("group %s: committed prepare of attempt %v: %v", p.group.Name, pending.id, err))
	}
	return prepare
}

func (p *Participant) voteAgain(r *escrow.Reservation, prepare *decodedPrepare) {
	// A customer's later attempt may have been declined because this one was refused.
	hasOtherReservation := func(change escrow.ReservedChange) bool { return change.Row.CountReservations() > 1 }
	if len(r.Changes) != len(prepare.Changes) || !p.traits.IsShared && slices.ContainsFunc(r.Changes, hasOtherReservation) {
		return
	}
	if failpoint.Active == failpoint.AcceptAllOnTakeover {
		r.IsAccepted = true
	} else if p.mayVote() {
		p.book.VoteAgain(r, &prepare.Prepare, p.rules)
	}
	r.IsLate = p.traits.IsShared
}

// dropReservations ends a leadership. The waiting reads get a nil row.
func (p *Participant) dropReservations() {
	lists := p.listWaitLists()
	p.book = escrow.Book{}
	for _, s := range p.prepares.sources {
		for pending := range s.pending.listAll() {
			pending.reservation, pending.queued = nil, nil
		}
	}
	for _, list := range lists {
		list.CancelWaiters()
	}
}
