package participant

import (
	"time"

	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/hashmap"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/state"
	"heathmoor.example/checkoutdb/internal/stream"
)

// maxFreeCount bounds the objects that are kept for reuse after a backlog.
const maxFreeCount = 32768

// escrow is the in-memory, replicated state: the streams' positions and the unresolved reservations.
type escrow struct {
	sources map[layout.GroupID]*source
	// rows has exactly the rows with reservations.
	rows hashmap.Map[reservedRow]
	// all covers the reservations on every row.
	all waitList
	// serial numbers the reservations in the order of their prepares.
	serial uint64
	// heldSince is a time since which some reservation has existed, or zero.
	heldSince        time.Time
	waitingReadCount int

	freeRows         []*reservedRow
	freeReservations []*reservation
}

// source is the stream from one order group.
type source struct {
	term, position uint64
	reservations   reservationTable
}

// reservation fits in three cache lines.
type reservation struct {
	id     schema.AttemptID
	serial uint64
	// next belongs to reservationTable.
	next *reservation
	// encoded is the stream.Prepare, and detail that of its Yes vote.
	encoded, detail []byte
	createdAt       int64
	order           schema.AttemptID
	holds           []hold
	// firstHolds backs holds for a typical cart.
	firstHolds [2]hold
}

// hold is a reservation's part on one row.
type hold struct {
	row    *reservedRow
	kind   stream.ChangeKind
	amount int64
}

// reservedRow is a row's committed value with the sums of its reservations.
// Its true quantity is between Quantity-debit and Quantity+credit.
type reservedRow struct {
	schema.Row
	waitList
	debit, credit int64
	// hint is that of Name, which aliases the prepare that first reserved the row.
	hint   state.RowHint
	exists bool
	// isBeingCreated is set by a Create. An absent row's other reservations are deposits that would open it.
	isBeingCreated bool
}

// waitList has the reads that wait for the reservations that existed at their read points.
type waitList struct {
	reservationCount int
	waiters          []*waiter
}

type waiter struct {
	maxSerial      uint64
	remainingCount int
	// row starts as the committed value at the read point, and gains the awaited reservations that commit.
	row    schema.Row
	exists bool
	// callbacks are the reads that share the read point.
	callbacks []func(row *schema.Row, exists bool)
}

// commitHold changes row as the commit of h does.
func commitHold(row *schema.Row, h *hold) {
	switch h.kind {
	case stream.Purchase:
		row.Quantity -= h.amount
	case stream.Return:
		row.Quantity += h.amount
	case stream.Withdraw:
		row.Quantity, row.Supplied = row.Quantity-h.amount, (row.Supplied-h.amount)&schema.MaxAmount
	case stream.Supply, stream.Create:
		row.Quantity, row.Supplied = row.Quantity+h.amount, (row.Supplied+h.amount)&schema.MaxAmount
	case stream.WriteOff:
		row.WrittenOff = (row.WrittenOff + h.amount) & schema.MaxAmount
	}
}

// adjustBounds adds (sign +1) or removes (sign -1) a hold.
func (r *reservedRow) adjustBounds(h *hold, sign int64) {
	switch h.kind {
	case stream.Purchase, stream.Withdraw:
		r.debit += sign * h.amount
	case stream.Return, stream.Supply:
		r.credit += sign * h.amount
	case stream.Create:
		r.isBeingCreated = sign > 0
	}
	r.reservationCount += int(sign)
}

// wait runs callback when the list's current reservations are resolved. There must be at least one.
func (l *waitList) wait(serial uint64, row *schema.Row, exists bool, callback func(*schema.Row, bool)) {
	if n := len(l.waiters); n > 0 && l.waiters[n-1].maxSerial == serial {
		l.waiters[n-1].callbacks = append(l.waiters[n-1].callbacks, callback)
		return
	}
	w := &waiter{maxSerial: serial, remainingCount: l.reservationCount, row: *row, exists: exists}
	w.callbacks = append(w.callbacks, callback)
	l.waiters = append(l.waiters, w)
}

// notify records the end of a reservation, with its hold if it committed. It appends the waiters that are complete.
// A later waiter awaits all that an earlier one still does, so they complete in order.
func (l *waitList) notify(serial uint64, committed *hold, complete []*waiter) []*waiter {
	for i := len(l.waiters) - 1; i >= 0 && l.waiters[i].maxSerial >= serial; i-- {
		w := l.waiters[i]
		if w.remainingCount--; committed != nil {
			commitHold(&w.row, committed)
			w.exists = true
		}
	}
	for len(l.waiters) > 0 && l.waiters[0].remainingCount == 0 {
		complete = append(complete, l.waiters[0])
		l.waiters[0], l.waiters = nil, l.waiters[1:]
	}
	return complete
}

func (e *escrow) getSource(group layout.GroupID) *source {
	s := e.sources[group]
	if s == nil {
		s = &source{}
		e.sources[group] = s
	}
	return s
}

// trackAge observes one generation of reservations at a time, which costs nothing per reservation.
func (e *escrow) trackAge(now time.Time) {
	if e.heldSince.IsZero() && e.all.reservationCount > 0 {
		e.heldSince = now
		e.all.wait(e.serial, &schema.Row{}, false, func(*schema.Row, bool) { e.heldSince = time.Time{} })
	}
}

func takeFree[T any](free *[]*T) *T {
	if len(*free) == 0 {
		return new(T)
	}
	object := (*free)[len(*free)-1]
	*free = (*free)[:len(*free)-1]
	return object
}

// prefetchFree loads the objects that the next count calls of takeFree return.
func prefetchFree[T any](free []*T, count int) {
	for _, object := range free[max(len(free)-count, 0):] {
		cpucache.PrefetchValue(object)
	}
}

func addFree[T any](free *[]*T, object *T) {
	if len(*free) < maxFreeCount {
		*free = append(*free, object)
	}
}
