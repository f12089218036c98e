package scheduler

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
)

// A gateway sends copies of a request only while its client waits, so the deadline of the latest copy bounds the request.
// After it a transaction starts no attempt.

const (
	// MaxCopyLifetime is the gateways'. It also applies to a copy that has no deadline.
	MaxCopyLifetime = time.Second
	// resendGracePeriod is how long after a deadline the next copy may arrive.
	resendGracePeriod = 2 * time.Second
	// scanPausePerTransaction is about 100 times the cost of a visit, so that a backlog does not add to the load.
	scanPausePerTransaction = 10 * time.Microsecond
	// maxComparedWaiterCount keeps a key with very many duplicates from costing quadratic time. A resent request beyond it
	// is answered twice, and its gateway ignores the second answer.
	maxComparedWaiterCount = 64
)

// NewWaiter returns a Waiter without its ArrivalSequence.
func NewWaiter(now time.Time, request *rpc.Request) Waiter {
	return Waiter{Caller: request.Caller, Request: request.Body, Deadline: now.Add(min(request.GetRemainingTime(now), MaxCopyLifetime))}
}

// Join adds another request with the key of t, or another copy of one of its requests. ExtendDeadline must follow.
func (s *Scheduler) Join(now time.Time, t *Transaction, w Waiter) (isResent bool) {
	compared := t.waiters[:min(len(t.waiters), maxComparedWaiterCount)]
	if i := slices.IndexFunc(compared, func(other Waiter) bool { return other.Caller.IsSame(w.Caller) }); i >= 0 {
		w.Caller.Discard()
		t.waiters[i].Deadline = w.Deadline
		return true
	}
	s.expireDuplicates(now, t)
	w.Caller.Suspend() // A duplicate needs no work.
	t.waiters = append(t.waiters, w)
	return false
}

// expireDuplicates bounds the waiters of a key that is retried throughout an outage.
func (s *Scheduler) expireDuplicates(now time.Time, t *Transaction) {
	end := 1
	for ; end < len(t.waiters) && now.Sub(t.waiters[end].Deadline) > resendGracePeriod; end++ {
		s.host.ExpireWaiter(t.waiters[end])
	}
	t.waiters = slices.Delete(t.waiters, 1, end)
}

// ExtendDeadline follows Join. A new request, unlike a resent one, does not cover the time before its arrival.
func (s *Scheduler) ExtendDeadline(now time.Time, t *Transaction, w Waiter, isResent bool) {
	if t.Plan.Spec.IsKeyed() && !orders.IsSameRequest(w.Request, t.Plan.Request) {
		t.isKeyAwaited = true
		return // It waits only for the key, and must not keep another request running.
	}
	if now.After(t.deadline) && !isResent {
		t.arrivalSequence = s.attempts.GetNextSequence()
	}
	if w.Deadline.After(t.deadline) {
		t.deadline = w.Deadline
	}
	if t.state == Suspended {
		s.Start(now, t)
	}
}

// ObserveKeyRead keeps the votes of all attempts so far from declining t, since its key has read as unused after them.
func (s *Scheduler) ObserveKeyRead(t *Transaction) { t.keyReadSequence = s.attempts.GetNextSequence() }

// HasKeyReadAfter reports whether ObserveKeyRead has followed the start of a.
func (t *Transaction) HasKeyReadAfter(a *twophase.Attempt) bool {
	return a.Sequence < t.keyReadSequence
}

// IsPastDeadline reports whether the latest copy of its requests has expired.
func (t *Transaction) IsPastDeadline(now time.Time) bool { return now.After(t.deadline) }

// IsAbandoned reports whether no copy of a request has followed the deadline in time.
func (t *Transaction) IsAbandoned(now time.Time) bool { return now.Sub(t.deadline) > resendGracePeriod }

// expireIfAbandoned takes a transaction that has no attempt, and reports whether it is Decided. One that can block other
// requests gets no resendGracePeriod. If its client still waits, the gateway's next copy starts a new transaction.
// A late checkout ends even before its deadline, because its hold's expiry waits for its lock.
func (s *Scheduler) expireIfAbandoned(now time.Time, t *Transaction) bool {
	if t.state == Decided || s.IsExpiryPaused {
		return t.state == Decided
	}
	locksOrder := t.Plan.Spec.LocksOrder
	if t.IsPastDeadline(now) && (locksOrder || t.isKeyAwaited || t.IsAbandoned(now)) || locksOrder && s.host.IsLateCheckout(now, t) {
		t.state = Decided
		s.host.ExpireTransaction(t)
	}
	return t.state == Decided
}

// expireTransactions visits every one, because resends leave their deadlines in no order.
func (s *Scheduler) expireTransactions(now time.Time) {
	if now.Before(s.expiryScanAt) {
		return
	}
	visitCount := len(s.suspended)
	s.suspended = slices.DeleteFunc(s.suspended, func(t *Transaction) bool { return t.state != Suspended || s.expireIfAbandoned(now, t) })
	for _, stream := range s.attempts.ListStreams() {
		if queue, hasParked := s.parked[stream]; hasParked {
			visitCount += len(queue)
			s.parked[stream] = slices.DeleteFunc(queue, func(t *Transaction) bool { return s.expireIfAbandoned(now, t) })
		}
	}
	s.expiryScanAt = now.Add(time.Duration(visitCount) * scanPausePerTransaction)
}
