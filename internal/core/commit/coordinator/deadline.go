package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A gateway sends copies of a request only while its client waits, so the deadline of the latest copy bounds the request.
// After it a transaction starts no attempt.

const (
	// maxCopyLifetime is the gateways'. It also applies to a copy that has no deadline.
	maxCopyLifetime = time.Second
	// resendGracePeriod is how long after a deadline the next copy may arrive.
	resendGracePeriod = 2 * time.Second
)

func newWaiter(now time.Time, request *rpc.Request) waiter {
	return waiter{caller: request.Caller, request: request.Body, deadline: now.Add(min(request.GetRemainingTime(now), maxCopyLifetime))}
}

// extendDeadline follows a copy of a request. A new request, unlike a resent one, does not cover the time before its arrival.
func (l *leader) extendDeadline(now time.Time, t *transaction, w waiter, isResent bool) {
	if t.operation.IsKeyed() && !orders.IsSameRequest(w.request, t.request) {
		return // It waits only for the key, and must not keep another request running.
	}
	hasLapsed := now.After(t.deadline)
	if w.deadline.After(t.deadline) {
		t.deadline = w.deadline
	}
	if hasLapsed && !isResent {
		t.arrivalSequence = l.getNextSequence()
	}
	if t.isSuspended {
		t.isSuspended = false
		l.startAttempt(now, t)
	}
}

// isWithinRequest reports whether a request for t has been waiting from the start of voter until now.
func (t *transaction) isWithinRequest(now time.Time, voter *attempt) bool {
	return t.arrivalSequence <= voter.sequence && !now.After(t.deadline)
}

// suspendTransaction keeps a transaction whose deadline has passed for the next copy of a request.
func (l *leader) suspendTransaction(t *transaction) {
	t.isSuspended, l.suspended = true, append(l.suspended, t)
	t.waiters[0].caller.Suspend()
}

// expireTransaction ends a transaction that has no attempt, if no copy has followed its deadline. It reports whether t has ended.
func (l *leader) expireTransaction(now time.Time, t *transaction) bool {
	if !t.isDecided && now.Sub(t.deadline) > resendGracePeriod && !l.hold.isActive() {
		l.refuseTransaction(t, schema.Expired)
	}
	return t.isDecided
}

// expireTransactions visits every one, because resends leave their deadlines in no order.
func (l *leader) expireTransactions(now time.Time) {
	l.suspended = slices.DeleteFunc(l.suspended, func(t *transaction) bool { return !t.isSuspended || l.expireTransaction(now, t) })
	for _, s := range l.streams {
		s.parked = slices.DeleteFunc(s.parked, func(t *transaction) bool { return l.expireTransaction(now, t) })
	}
}

// expireDuplicates bounds the waiters of a key that is retried throughout an outage.
func (l *leader) expireDuplicates(now time.Time, t *transaction) {
	end := 1
	for ; end < len(t.waiters) && now.Sub(t.waiters[end].deadline) > resendGracePeriod; end++ {
		l.responder.RespondCode(t.waiters[end].caller, schema.Expired)
	}
	t.waiters = slices.Delete(t.waiters, 1, end)
}
