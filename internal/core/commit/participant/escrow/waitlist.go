package escrow

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// WaitList has the reads that wait for the reservations that existed at their read points. A serial is a reading of the
// caller's counter, which increases with each reservation.
type WaitList struct {
	reservationCount int
	waiters          []*waiter
	// callbackCount is the sum over waiters.
	callbackCount int
	// heldSince is a time since which some reservation has existed, or zero. Only TrackAge sets it.
	heldSince time.Time
}

type waiter struct {
	maxSerial      uint64
	remainingCount int
	// row starts as the committed value at the read point, and gains the awaited reservations that commit.
	row    schema.Row
	exists bool
	// callbacks are the reads that share the read point.
	callbacks []WaitCallback
}

// WaitCallback is one waiting read.
type WaitCallback struct {
	// Run gets a nil row if the wait is cancelled or expires.
	Run func(row *schema.Row, exists bool)
	// ExpiresAt is zero if it never does.
	ExpiresAt time.Time
}

// CompletedWaits has the reads whose reservations are resolved.
type CompletedWaits []*waiter

// Run calls each WaitCallback.
func (c CompletedWaits) Run() {
	for _, w := range c {
		for _, callback := range w.callbacks {
			callback.Run(&w.row, w.exists)
		}
	}
}

// AdjustCount adds (+1) or removes (-1) a reservation. A Book does that for its rows.
func (l *WaitList) AdjustCount(delta int) { l.reservationCount += delta }

// CountReservations returns the sum of AdjustCount.
func (l *WaitList) CountReservations() int { return l.reservationCount }

// CountCallbacks returns the number of waiting reads.
func (l *WaitList) CountCallbacks() int { return l.callbackCount }

// GetHeldSince returns a time since which some reservation has existed, or zero if TrackAge has not seen one.
func (l *WaitList) GetHeldSince() time.Time { return l.heldSince }

// Wait runs callback when the list's current reservations are resolved. There must be at least one.
func (l *WaitList) Wait(serial uint64, row *schema.Row, exists bool, callback WaitCallback) {
	l.callbackCount++
	if n := len(l.waiters); n > 0 && l.waiters[n-1].maxSerial == serial {
		l.waiters[n-1].callbacks = append(l.waiters[n-1].callbacks, callback)
		return
	}
	w := &waiter{maxSerial: serial, remainingCount: l.reservationCount, row: *row, exists: exists}
	w.callbacks = append(w.callbacks, callback)
	l.waiters = append(l.waiters, w)
}

// Notify records the end of a reservation, with its effect if it committed. It appends the waiters that are complete.
// A later waiter awaits all that an earlier one still does, so they complete in order.
func (l *WaitList) Notify(serial uint64, committed *Effect, complete CompletedWaits) CompletedWaits {
	for i := len(l.waiters) - 1; i >= 0 && l.waiters[i].maxSerial >= serial; i-- {
		w := l.waiters[i]
		w.remainingCount--
		if committed != nil && !committed.IsCard() {
			committed.ChangeRow(&w.row)
			w.exists = true
		}
	}
	for len(l.waiters) > 0 && l.waiters[0].remainingCount == 0 {
		complete = append(complete, l.waiters[0])
		l.callbackCount -= len(l.waiters[0].callbacks)
		l.waiters[0], l.waiters = nil, l.waiters[1:]
	}
	return complete
}

// CancelWaiters passes a nil row to every callback.
func (l *WaitList) CancelWaiters() {
	waiters := l.waiters
	l.waiters, l.callbackCount = nil, 0
	for _, w := range waiters {
		for _, callback := range w.callbacks {
			callback.Run(nil, false)
		}
	}
}

// TrackAge observes one generation of reservations at a time, which costs nothing per reservation. The other parameters are those of Wait.
func (l *WaitList) TrackAge(now time.Time, serial uint64, row *schema.Row, exists bool) {
	if l.heldSince.IsZero() && l.reservationCount > 0 {
		l.heldSince = now
		l.Wait(serial, row, exists, WaitCallback{Run: func(*schema.Row, bool) { l.heldSince = time.Time{} }})
	}
}

// ExpireWaiters passes a nil row to the callbacks whose ExpiresAt has passed.
func (l *WaitList) ExpireWaiters(now time.Time) {
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		w.callbacks = slices.DeleteFunc(w.callbacks, func(callback WaitCallback) bool {
			isExpired := !callback.ExpiresAt.IsZero() && now.After(callback.ExpiresAt)
			if isExpired {
				l.callbackCount--
				callback.Run(nil, false)
			}
			return isExpired
		})
		return len(w.callbacks) == 0
	})
}
