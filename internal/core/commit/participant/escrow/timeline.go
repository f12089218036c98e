package escrow

import (
	"math"
	"slices"
)

// A row with a stream of credits may never be short however its reservations end. But a decline needs only one point of
// the row's serial order, during its request, at which the row was short. So a row keeps the bounds that it had just
// before a credit was reserved: a read point for the debits that waited then. Later reservations do not count there.
//
// The units of such a point would keep it from showing a shortage. So a waiting debit that is reserved later is backdated
// to the first point after its arrival from which on its units were free. Nothing that was answered since can contradict that:
//
//   - A Yes still fits. Only debits are reserved between a credit and the next point, so the quantity is lowest at the points.
//   - A shortage only grows. A patch, and a credit that was declined for the quantity's limit, forbid backdating across them.
//   - A read waits for the points before it, and for the debits that are backdated to those.
//
// journal/decisions/commit/read-points.md has the alternatives.

// maxReadPointCount bounds the cost of a reservation. A debit that arrives beyond it waits for the oldest point to end.
const maxReadPointCount = 32

// readPoint has the bounds of the quantity before the credit with serial. lowest also covers later credits that got no point.
type readPoint struct {
	serial          uint64
	lowest, highest int64
}

// timeline has the read points of a Row, oldest first.
type timeline struct {
	points []readPoint
	// backdatedSerials has the serial of the point of each backdated reservation.
	backdatedSerials map[*Reservation]uint64
	// reads has those that arrived while points existed.
	reads WaitList
}

func (r *Row) listReadPoints() []readPoint {
	if r.timeline == nil {
		return nil
	}
	return r.timeline.points
}

// AddReadPoint precedes the reservation of a credit with serial. debitSerial is the arrival of the last waiting debit.
func (r *Row) AddReadPoint(serial, debitSerial uint64) {
	points := r.listReadPoints()
	if r.hasOverflowed || len(points) == maxReadPointCount || len(points) > 0 && points[len(points)-1].serial > debitSerial {
		return
	}
	if r.timeline == nil {
		r.timeline = &timeline{backdatedSerials: map[*Reservation]uint64{}}
	}
	r.timeline.points = append(points, readPoint{serial, r.Quantity - r.debit, r.Quantity + r.credit})
}

// RemoveReadPoints ends the points up to serial, which is the arrival of the first waiting debit. It appends the reads that no longer wait.
func (r *Row) RemoveReadPoints(serial uint64, complete CompletedWaits) CompletedWaits {
	for t := r.timeline; t != nil && len(t.points) > 0 && t.points[0].serial <= serial; t.points = t.points[1:] {
		complete = t.reads.Notify(t.points[0].serial, nil, complete)
	}
	return complete
}

// GetHighestSince returns a quantity that the row has not exceeded at some point since the arrival with serial, however its reservations end.
func (r *Row) GetHighestSince(serial uint64) int64 {
	_, highest := r.GetBounds()
	for _, point := range r.listReadPoints() {
		if point.serial > serial {
			highest = min(highest, point.highest)
		}
	}
	return highest
}

// GetVisibleBounds is GetBounds for a read that does not wait, and so must allow for the debits that may yet be backdated.
func (r *Row) GetVisibleBounds() (lowest, highest int64) {
	lowest, highest = r.GetBounds()
	if points := r.listReadPoints(); len(points) > 0 {
		lowest = max(lowest-points[len(points)-1].highest, 0)
	}
	return lowest, highest
}

// GetReadList returns the list in which a read of the quantity must wait.
func (r *Row) GetReadList() *WaitList {
	points := r.listReadPoints()
	if len(points) == 0 {
		return &r.WaitList
	}
	r.timeline.reads.reservationCount = r.reservationCount + len(points)
	return &r.timeline.reads
}

// AppendWaitLists appends the lists of the row that have waiters.
func (r *Row) AppendWaitLists(lists []*WaitList) []*WaitList {
	if r.CountCallbacks() > 0 {
		lists = append(lists, &r.WaitList)
	}
	if r.timeline != nil && r.timeline.reads.CountCallbacks() > 0 {
		lists = append(lists, &r.timeline.reads)
	}
	return lists
}

func (r *Row) forbidBackdating() {
	if points := r.listReadPoints(); len(points) > 0 {
		points[len(points)-1].lowest = math.MinInt64
	}
}

// observeReservation takes a change of reservation that the bounds of its row do not count yet.
func (t *timeline) observeReservation(reservation *Reservation, change ReservedChange) {
	if change.IsCredit() && len(t.points) > 0 {
		last := &t.points[len(t.points)-1]
		last.lowest = min(last.lowest, change.Row.Quantity-change.Row.debit)
	}
	if !change.IsDebit() {
		return
	}
	var backdatedSerial uint64
	for i, point := range slices.Backward(t.points) {
		if point.serial <= reservation.ArrivalSerial || point.lowest < change.Amount {
			break
		}
		t.points[i].lowest, backdatedSerial = point.lowest-change.Amount, point.serial
	}
	if backdatedSerial > 0 {
		t.backdatedSerials[reservation] = backdatedSerial
		t.reads.addBackdated(backdatedSerial)
	}
}

// observeRelease has the parameters and the result of WaitList.Notify.
func (t *timeline) observeRelease(reservation *Reservation, change ReservedChange, committed *Effect, complete CompletedWaits) CompletedWaits {
	serial, isBackdated := t.backdatedSerials[reservation]
	if delete(t.backdatedSerials, reservation); !isBackdated {
		serial = reservation.serial
	}
	for i := range t.points {
		switch point := &t.points[i]; {
		case point.serial < serial || point.serial == serial && !isBackdated || !change.IsDebit() && !change.IsCredit():
		case change.IsDebit() == (committed != nil):
			point.highest -= change.Amount
		default:
			point.lowest += change.Amount
		}
	}
	complete = t.reads.Notify(serial, committed, complete)
	if change.Row.reservationCount == 0 { // The next point has all units, and no reservation to wait for.
		complete = change.Row.RemoveReadPoints(math.MaxUint64, complete)
	}
	return complete
}
