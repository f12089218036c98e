package participant

import (
	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// escrow is the state in memory. The sources, with their pending prepares, are replicated.
type escrow struct {
	sources map[layout.GroupID]*source
	reservations
	// all covers every pending prepare.
	all waitList
	// serial numbers the prepares.
	serial           uint64
	waitingReadCount int

	pendingPool pool[pendingPrepare]
}

// reservations is what a leader derives from the pending prepares in order to vote. A follower has none.
type reservations struct {
	// rows has exactly the rows with reservations.
	rows hashmap.Map[reservedRow]
	// authorizations has the reservations of card payments.
	authorizations  hashmap.Map[reservation]
	rowPool         pool[reservedRow]
	reservationPool pool[reservation]
	causeVersions   causeVersions
}

// source is the stream from one order group.
type source struct {
	term, position uint64
	digest         reconcile.CommitDigest
	barrier        schema.Barrier
	losses         []schema.AcceptedLoss // see commit.Opening
	pending        pendingTable
	// lastUnrecordedTransfer is at least every attempt that has changed a row's Supplied without a row in state.Transfers,
	// as those of earlier releases did. It depends on the checkpoint at the upgrade, so replicas can differ in it.
	lastUnrecordedTransfer schema.AttemptID
}

// pendingPrepare is a prepare without a decision, whatever its vote was.
type pendingPrepare struct {
	id     schema.AttemptID
	serial uint64
	// next belongs to pendingTable.
	next    *pendingPrepare
	encoded []byte
	// reservation is nil on a follower, and if this leader refused the prepare.
	reservation *reservation
	// queued is set while it waits at this leader.
	queued    *queuedPrepare
	poolIndex uint32
}

type reservation struct {
	chargeFields
	// isAccepted means that this leader's vote is Yes, with detail.
	isAccepted bool
	// isLate makes that vote commit.LateYes.
	isLate    bool
	poolIndex uint32
	detail    []byte
	holds     []hold
	// serial is escrow.serial when it was made, which is later than its prepare's if that was queued.
	serial uint64
	// firstHolds backs holds for a typical cart.
	firstHolds [3]hold
}

// chargeFields has the parts of a commit.Prepare that complete a charge, a refund or a transfer.
type chargeFields struct {
	createdAt     int64
	order         schema.AttemptID
	authorization []byte
	request       []byte
}

// effect is what the commit of a change does to its row.
type effect struct {
	kind   commit.ChangeKind
	amount int64
}

// isCard reports whether e leaves the account alone. Its hold only makes the customer's reads wait.
func (e effect) isCard() bool { return e.kind == commit.CardPurchase || e.kind == commit.CardReturn }

// hold is a reservation's part on one row.
type hold struct {
	row *reservedRow
	effect
}

// storedRow is a row's committed value.
type storedRow struct {
	schema.Row
	// hint is that of Name, which aliases a prepare.
	hint   state.RowHint
	exists bool
}

// reservedRow is a row with the sums of its reservations.
type reservedRow struct {
	storedRow
	waitList
	// An absent row's credit is deposits that would open it.
	debit, credit, creationCount int64
	// hasOverflowed means that the sums may have wrapped, which only the reservations of a takeover can cause.
	hasOverflowed bool
	// isLost means that damage hid the value when the row was opened. Until it is closed, votes and reads are refused.
	isLost    bool
	poolIndex uint32
}

// adjustBounds adds (sign +1) or removes (sign -1) a hold.
func (r *reservedRow) adjustBounds(e effect, sign int64) {
	switch e.kind {
	case commit.Purchase, commit.Withdraw:
		r.debit += sign * e.amount
	case commit.Return, commit.Supply:
		r.credit += sign * e.amount
	case commit.Create:
		r.creationCount += sign
	}
	r.hasOverflowed = r.hasOverflowed || r.debit|r.credit >= 1<<62
	r.reservationCount += int(sign)
}

// getBounds returns the range of the quantity, however the reservations end.
func (r *reservedRow) getBounds() (lowest, highest int64) {
	if r.hasOverflowed {
		return 0, schema.MaxAmount
	}
	return max(r.Quantity-r.debit, 0), min(r.Quantity+r.credit, schema.MaxAmount)
}

func (e *escrow) addPending(s *source, id schema.AttemptID, encoded []byte) *pendingPrepare {
	e.serial++
	e.all.reservationCount++
	pending, poolIndex := e.pendingPool.take()
	pending.id, pending.serial, pending.encoded, pending.poolIndex = id, e.serial, encoded, poolIndex
	s.pending.add(pending)
	return pending
}

// takePending removes and returns a prepare, or returns nil if it is already resolved. finishPending must follow.
func (s *source) takePending(id schema.AttemptID) *pendingPrepare {
	pending := s.pending.find(id)
	if pending != nil {
		s.pending.remove(pending)
	}
	return pending
}

// finishPending follows the effects of a decision. It runs the waiters in complete, and those of all rows.
func (e *escrow) finishPending(pending *pendingPrepare, complete []*waiter) {
	e.all.reservationCount--
	complete = e.all.notify(pending.serial, nil, complete)
	e.pendingPool.release(pending.poolIndex)
	*pending = pendingPrepare{}
	for _, w := range complete {
		for _, callback := range w.callbacks {
			callback.run(&w.row, w.exists)
		}
	}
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
