package participant

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// waitList has the reads that wait for the reservations that existed at their read points.
type waitList struct {
	reservationCount int
	waiters          []*waiter
	// callbackCount is the sum over waiters.
	callbackCount int
	// heldSince is a time since which some reservation has existed, or zero. Only trackAge sets it.
	heldSince time.Time
}

type waiter struct {
	maxSerial      uint64
	remainingCount int
	// row starts as the committed value at the read point, and gains the awaited reservations that commit.
	row    schema.Row
	exists bool
	// callbacks are the reads that share the read point.
	callbacks []waitCallback
}

type waitCallback struct {
	// run gets a nil row if the wait is cancelled or expires.
	run func(row *schema.Row, exists bool)
	// expiresAt is zero if it never does.
	expiresAt time.Time
}

// wait runs callback when the list's current reservations are resolved. There must be at least one.
func (l *waitList) wait(serial uint64, row *schema.Row, exists bool, callback waitCallback) {
	l.callbackCount++
	if n := len(l.waiters); n > 0 && l.waiters[n-1].maxSerial == serial {
		l.waiters[n-1].callbacks = append(l.waiters[n-1].callbacks, callback)
		return
	}
	w := &waiter{maxSerial: serial, remainingCount: l.reservationCount, row: *row, exists: exists}
	w.callbacks = append(w.callbacks, callback)
	l.waiters = append(l.waiters, w)
}

// notify records the end of a reservation, with its effect if it committed. It appends the waiters that are complete.
// A later waiter awaits all that an earlier one still does, so they complete in order.
func (l *waitList) notify(serial uint64, committed *effect, complete []*waiter) []*waiter {
	for i := len(l.waiters) - 1; i >= 0 && l.waiters[i].maxSerial >= serial; i-- {
		w := l.waiters[i]
		w.remainingCount--
		if committed != nil && !committed.isCard() {
			committed.changeRow(&w.row)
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

// cancelWaiters passes a nil row to every callback.
func (l *waitList) cancelWaiters() {
	waiters := l.waiters
	l.waiters, l.callbackCount = nil, 0
	for _, w := range waiters {
		for _, callback := range w.callbacks {
			callback.run(nil, false)
		}
	}
}

// trackAge observes one generation of reservations at a time, which costs nothing per reservation. The other parameters are those of wait.
func (l *waitList) trackAge(now time.Time, serial uint64, row *schema.Row, exists bool) {
	if l.heldSince.IsZero() && l.reservationCount > 0 {
		l.heldSince = now
		l.wait(serial, row, exists, waitCallback{run: func(*schema.Row, bool) { l.heldSince = time.Time{} }})
	}
}

func (l *waitList) expireWaiters(now time.Time) {
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		w.callbacks = slices.DeleteFunc(w.callbacks, func(callback waitCallback) bool {
			isExpired := !callback.expiresAt.IsZero() && now.After(callback.expiresAt)
			if isExpired {
				l.callbackCount--
				callback.run(nil, false)
			}
			return isExpired
		})
		return len(w.callbacks) == 0
	})
}
