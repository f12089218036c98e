package escrow

import (
	"bytes"
	"iter"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/base/objectpool"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ReservedChange is a Reservation's part on one row.
type ReservedChange struct {
	Row *Row
	Effect
}

// Reservation is one prepare at a leader.
type Reservation struct {
	RecordFields
	// AuthorizationHash is set with Authorization, which is reserved like a stock of one.
	AuthorizationHash uint64
	// IsAccepted means that this leader's vote is Yes, with Detail. IsLate makes that vote commit.LateYes.
	IsAccepted, IsLate bool
	isInherited        bool
	poolIndex          uint32
	Detail             []byte
	// Period is that of commit.Vote.
	Period  schema.Interval
	Changes []ReservedChange
	serial  uint64
	// firstChanges backs Changes for a typical cart.
	firstChanges [3]ReservedChange
}

// Book has the reservations of one leadership. Its zero value is empty. It reads and writes no store.
type Book struct {
	// rows has exactly the rows with reservations, and authorizations the reservations of card payments.
	rows            hashmap.Map[Row]
	authorizations  hashmap.Map[Reservation]
	rowPool         objectpool.Pool[Row]
	reservationPool objectpool.Pool[Reservation]
	causeVersions
}

// FindRow returns a row that has reservations, or nil. hash is that of its state.RowHint.
func (b *Book) FindRow(hash uint64, name []byte) *Row {
	return b.rows.Find(hash, func(row *Row) bool { return bytes.Equal(row.Name, name) })
}

// PeekRow returns what FindRow probably would, without reading the row.
func (b *Book) PeekRow(hash uint64) *Row { return b.rows.Find(hash, nil) }

// PrefetchRow is a hint that hash is about to be used.
func (b *Book) PrefetchRow(hash uint64) { b.rows.PrefetchSlot(hash) }

// ListRows yields the rows that have reservations, in no order.
func (b *Book) ListRows() iter.Seq[*Row] { return b.rows.All() }

// NewRow takes a name that FindRow has not found. The caller loads the value, and reserves the row or calls CloseRow.
func (b *Book) NewRow(name []byte, hint state.RowHint) *Row {
	row, poolIndex := b.rowPool.Take()
	row.Name, row.Hint, row.poolIndex = name, hint, poolIndex
	return row
}

// CloseRow forgets a row that has no reservations.
func (b *Book) CloseRow(row *Row) {
	if row.reservationCount > 0 {
		return
	}
	b.rows.Remove(row.Hint.Hash, row)
	b.rowPool.Release(row.poolIndex)
	*row = Row{}
}

// NewReservation returns one with room for changeCount Changes, which the caller appends. Reserve or Discard must follow.
func (b *Book) NewReservation(changeCount int) *Reservation {
	r, poolIndex := b.reservationPool.Take()
	r.poolIndex, r.Changes = poolIndex, slices.Grow(r.firstChanges[:0], changeCount)
	return r
}

// Discard ends a reservation that does not count.
func (b *Book) Discard(r *Reservation) {
	for _, change := range r.Changes {
		b.CloseRow(change.Row)
	}
	b.reservationPool.Release(r.poolIndex)
	*r = Reservation{}
}

// Reserve makes r count in other votes, and in the reads from serial on. The creation of an existing row reserves nothing.
func (b *Book) Reserve(r *Reservation, serial uint64) {
	kept := r.Changes[:0]
	for _, change := range r.Changes {
		if change.Kind == commit.Create && change.Row.Exists {
			b.CloseRow(change.Row)
			continue
		}
		if change.Row.reservationCount == 0 {
			b.rows.Add(change.Row.Hint.Hash, change.Row)
		}
		b.countChange(change)
		kept = append(kept, change)
	}
	r.Changes, r.serial = kept, serial
	b.adjustBounds(r, +1)
}

// LimitInheritedDebits follows a takeover's reservations and votes, for each of them. No leader accepts debits beyond a
// row's quantity, so whichever of them were refused, no more than that can commit. Later credits are then free.
func (r *Reservation) LimitInheritedDebits() {
	r.isInherited = true
	for _, change := range r.Changes {
		if row := change.Row; row.debit > row.Quantity && row.IsReadable() && !row.hasOverflowed {
			row.debit, row.excessDebit = row.Quantity, row.debit-row.Quantity
		}
	}
}

// removeExcessDebits lowers the debits of an aborted r to the units that the other inherited ones cannot take.
func (r *Reservation) removeExcessDebits() {
	for i := range r.Changes {
		if change := &r.Changes[i]; change.IsDebit() {
			excess := min(change.Row.excessDebit, change.Amount)
			change.Row.excessDebit, change.Amount = change.Row.excessDebit-excess, change.Amount-excess
		}
	}
}

// Release ends a reservation after the caller has applied its effects, if any. It returns the reads that no longer wait.
func (b *Book) Release(r *Reservation, isCommit bool) (complete CompletedWaits) {
	if r.isInherited && !isCommit {
		r.removeExcessDebits()
	}
	b.adjustBounds(r, -1)
	for i := range r.Changes {
		var committed *Effect
		if isCommit {
			committed = &r.Changes[i].Effect
		}
		complete = r.Changes[i].Row.Notify(r.serial, committed, complete)
	}
	b.Discard(r)
	return complete
}

// adjustBounds makes r count (sign +1) or no longer count (sign -1) in other votes.
func (b *Book) adjustBounds(r *Reservation, sign int64) {
	for _, change := range r.Changes {
		change.Row.adjustBounds(change.Effect, sign)
	}
	switch {
	case len(r.Authorization) == 0:
	case sign > 0:
		b.authorizations.Add(r.AuthorizationHash, r)
	default:
		b.authorizations.Remove(r.AuthorizationHash, r)
	}
}

// IsAuthorizationReserved reports whether a reservation that counts has the customer and the authorization of r.
func (b *Book) IsAuthorizationReserved(r *Reservation) bool {
	return b.authorizations.Find(r.AuthorizationHash, func(other *Reservation) bool {
		return bytes.Equal(other.Authorization, r.Authorization) && bytes.Equal(other.Changes[0].Row.Name, r.Changes[0].Row.Name)
	}) != nil
}

// Vote evaluates a prepare whose reservation r does not count yet, and records a Yes in r.
func (b *Book) Vote(r *Reservation, prepare *commit.Prepare, rules Rules) (vote commit.Vote) {
	b.FillVote(&vote, r, prepare, rules)
	return vote
}

// FillVote is Vote into a zero vote, which saves the copies of a large result.
func (b *Book) FillVote(vote *commit.Vote, r *Reservation, prepare *commit.Prepare, rules Rules) {
	vote.Sequence, vote.Verdict = prepare.Sequence, commit.Yes
	var createdCount uint64
	for i := 0; i < len(prepare.Changes) && vote.Verdict != commit.No; i++ {
		change, row := &prepare.Changes[i], r.Changes[i].Row
		switch verdict, code := rules.EvaluateChange(r, change, row); {
		case verdict != commit.Yes:
			vote.Verdict, vote.Code, vote.Detail = verdict, code, change.Name
			vote.CauseVersion = b.getDeclineVersion(row, code, change.Amount, r.CreatedAt)
			lowest, highest := row.GetBounds()
			vote.IsShortage, vote.MaxQuantity = r.Changes[i].IsDebit() && row.IsReadable() && change.Amount > lowest, highest
		case change.Kind == commit.Create && !row.Exists:
			createdCount++
			r.Detail = codec.AppendUint(r.Detail[:0], createdCount)
		}
	}
	if vote.Verdict == commit.Yes {
		r.IsAccepted, vote.Detail = true, r.Detail
		if len(r.Detail) > 0 && createdCount == 0 {
			vote.CauseVersion = b.getLimitVersion(r)
		}
	}
}

// VoteAgain is Vote for a reservation that already counts, against all others.
func (b *Book) VoteAgain(r *Reservation, prepare *commit.Prepare, rules Rules) {
	b.adjustBounds(r, -1)
	b.Vote(r, prepare, rules)
	b.adjustBounds(r, +1)
}
