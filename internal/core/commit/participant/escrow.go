package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// escrow is the in-memory, replicated state: the streams' positions and the unresolved reservations.
type escrow struct {
	sources map[layout.GroupID]*source
	// rows has exactly the rows with reservations.
	rows hashmap.Map[reservedRow]
	// authorizations has the reservations of card payments.
	authorizations hashmap.Map[reservation]
	// all covers the reservations on every row.
	all waitList
	// serial numbers the reservations in the order of their prepares.
	serial uint64
	// heldSince is a time since which some reservation has existed, or zero.
	heldSince        time.Time
	waitingReadCount int

	rowPool         pool[reservedRow]
	reservationPool pool[reservation]
}

// source is the stream from one order group.
type source struct {
	term, position uint64
	tally          commit.Tally
	barrier        schema.Barrier
	reservations   reservationTable
}

type reservation struct {
	id     schema.AttemptID
	serial uint64
	// next belongs to reservationTable.
	next *reservation
	// encoded is the stream.Prepare, and detail that of its Yes vote.
	encoded, detail []byte
	authorization   []byte
	createdAt       int64
	holds           []hold
	// firstHolds backs holds for a typical cart.
	firstHolds [3]hold
	poolIndex  uint32
}

// hold is a reservation's part on one row.
type hold struct {
	row    *reservedRow
	kind   commit.ChangeKind
	amount int64
}

func (h *hold) isCard() bool { return h.kind == commit.CardPurchase || h.kind == commit.CardReturn }

// reservedRow is a row's committed value with the sums of its reservations.
// Its true quantity is between Quantity-debit and Quantity+credit.
type reservedRow struct {
	schema.Row
	waitList
	debit, credit int64
	// hint is that of Name, which aliases the prepare that first reserved the row.
	hint   state.RowHint
	exists bool
	// isBeingCreated is set by a Create. An absent row's credit is deposits that would open it.
	isBeingCreated bool
	poolIndex      uint32
}

// adjustBounds adds (sign +1) or removes (sign -1) a hold.
func (r *reservedRow) adjustBounds(h *hold, sign int64) {
	switch h.kind {
	case commit.Purchase, commit.Withdraw:
		r.debit += sign * h.amount
	case commit.Return, commit.Supply:
		r.credit += sign * h.amount
	case commit.Create:
		r.isBeingCreated = sign > 0
	}
	r.reservationCount += int(sign)
}

func (e *escrow) getSource(group layout.GroupID) *source {
	s := e.sources[group]
	if s == nil {
		s = &source{}
		e.sources[group] = s
	}
	return s
}

// peekSource is getSource for use outside Apply: it adds nothing to the replicated state.
func (e *escrow) peekSource(group layout.GroupID) *source {
	if s := e.sources[group]; s != nil {
		return s
	}
	return &source{}
}

// trackAge observes one generation of reservations at a time, which costs nothing per reservation.
func (e *escrow) trackAge(now time.Time) {
	if e.heldSince.IsZero() && e.all.reservationCount > 0 {
		e.heldSince = now
		e.all.wait(e.serial, &schema.Row{}, false, func(*schema.Row, bool) { e.heldSince = time.Time{} })
	}
}
