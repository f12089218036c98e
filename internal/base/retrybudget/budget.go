// Package retrybudget decides when the Go client retries a call. The load simulator's clients use it too.
//
// Backoff alone does not bound the retries of a client with thousands of failed calls, and it makes the oldest wait
// longest. A group's calls are therefore retried oldest first, at a rate that its answers set (journal/experiments/performance/scaling.md).
package retrybudget

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickInterval is the period at which the owner of a Budget calls TakeCalls.
	TickInterval = 20 * time.Millisecond
	// An answer to a first attempt allows a quarter of a retry. An answer to a retry allows a whole one, so that a backlog
	// also drains without new calls.
	firstAnswerCredit, retryCost = 1, 4
	// A shed first attempt takes back the credit of shedPenalty/firstAnswerCredit answers. Otherwise retries displace new calls until a
	// third of all attempts is shed, however slight the overload (journal/bugs/overload/stall-at-peak-became-overload.md).
	shedPenalty = 4 * retryCost
	// Each tick adds tickCredit, whatever the answers: 1,600 retries per second.
	tickCredit = int64(1600 * retryCost * TickInterval / time.Second)
	// Beyond maxFundedCount Budgets with calls, they share that credit. A large cluster's would otherwise exceed its capacity.
	maxFundedCount = 4
	maxCredit      = 4000 * retryCost
	// After its first second, a backlog gets no more than the calls that have joined it in its busiest second, or minRetryRate.
	// The many clients and groups that have little load would otherwise multiply it.
	minRetryRate = 25
	// progressTimeout is the time without an answer after which the backoff grows.
	progressTimeout = 300 * time.Millisecond
)

// Call is a request between its attempts.
type Call interface {
	// GetDeadline returns the time from which it is not retried.
	GetDeadline() time.Duration
	IsCancelled() bool
}

// Failure describes a Call's last attempt.
type Failure struct {
	AttemptCount int
	IsShed       bool
	// HasWaited means that the Budget has had the call before.
	HasWaited bool
	// Jitter is a random number in [0, 1).
	Jitter float64
}

// Budget holds one group's calls between their attempts. It is safe for concurrent use, but only one goroutine may call TakeCalls.
type Budget[T Call] struct {
	// hasCalls changes under mutex.
	hasCalls atomic.Bool
	// earnedCredit is from the answers since the last tick.
	earnedCredit atomic.Int64

	// mutex is held only briefly, because the goroutines that read responses wait for it.
	mutex sync.Mutex
	// added has the calls since the last tick.
	added []queuedCall[T]
	// penalty is from the shed calls since the last tick.
	penalty int64
	// progressUntil is progressTimeout after the last tick that had an answer.
	progressUntil time.Duration
	isClosed      bool
	arrivals      arrivalRate

	// These belong to TakeCalls. delayed is ordered by the end of the backoff, and due by the call's deadline.
	delayed, due callQueue[T]
	credit       int64
}

// arrivalRate counts the calls that join one backlog, by second.
type arrivalRate struct {
	secondEndsAt time.Duration
	// maxCount is 0 during the first second.
	count, maxCount int64
}

func (r *arrivalRate) advance(now time.Duration) {
	if r.secondEndsAt == 0 {
		r.secondEndsAt = now + time.Second
	} else if now >= r.secondEndsAt {
		*r = arrivalRate{secondEndsAt: now + time.Second, maxCount: max(r.maxCount, r.count, minRetryRate)}
	}
}

func (r *arrivalRate) getTickCredit() int64 {
	if r.maxCount == 0 {
		return tickCredit
	}
	return min(max(r.maxCount, r.count)*retryCost/int64(time.Second/TickInterval), tickCredit)
}

// HasCalls reports whether a call waits.
func (b *Budget[T]) HasCalls() bool { return b.hasCalls.Load() }

// RecordAnswer takes a call that was answered at its attempt number attemptCount.
func (b *Budget[T]) RecordAnswer(attemptCount int) {
	switch {
	case !b.hasCalls.Load():
	case attemptCount == 1:
		b.earnedCredit.Add(firstAnswerCredit)
	default:
		b.earnedCredit.Add(retryCost)
	}
}

// Add queues a call, and returns false if TakeCalls has closed b.
func (b *Budget[T]) Add(now time.Duration, call T, failure Failure) bool {
	deadline := call.GetDeadline()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return false
	}
	if b.arrivals.advance(now); !failure.HasWaited {
		b.arrivals.count++
		if failure.IsShed {
			b.penalty += shedPenalty
		}
	}
	if now < b.progressUntil {
		failure.AttemptCount = 1
	}
	b.added = append(b.added, queuedCall[T]{call: call, key: min(now+failure.getBackoff(), deadline), deadline: deadline})
	b.hasCalls.Store(true)
	return true
}

func (f Failure) getBackoff() time.Duration {
	limit := 10 * time.Millisecond << min(f.AttemptCount-1, 5)
	if f.IsShed {
		limit = 100 * time.Millisecond << min(f.AttemptCount-1, 4)
	}
	return time.Duration(float64(limit/2) * (1 + f.Jitter))
}

// TakeCalls returns the calls that this tick's credit covers, and those that get no further attempt.
// A last attempt at the deadline, outside the budget, would double the load. activeCount is the number of the client's Budgets
// that have calls.
func (b *Budget[T]) TakeCalls(now time.Duration, activeCount int, isClosed bool) (retried, ended []T) {
	added, credit := b.startTick(now, activeCount, isClosed)
	b.credit = min(b.credit+credit, maxCredit)
	for _, queued := range added {
		b.delayed.addCall(queued)
	}
	backoffEnd := now
	if isClosed {
		backoffEnd = math.MaxInt64
	}
	b.delayed.popUntil(backoffEnd, func(queued queuedCall[T]) {
		queued.key = queued.deadline
		b.due.addCall(queued)
	})
	b.due.popUntil(now, func(queued queuedCall[T]) { ended = append(ended, queued.call) })
	for !b.due.isEmpty() {
		if b.due.peekFirst().call.IsCancelled() {
			ended = append(ended, b.due.popFirst().call)
		} else if b.credit >= retryCost {
			b.credit -= retryCost
			retried = append(retried, b.due.popFirst().call)
		} else {
			break
		}
	}
	if b.delayed.isEmpty() && b.due.isEmpty() {
		b.endBacklog()
	}
	return retried, ended
}

// startTick returns the calls and the credit since the previous tick.
func (b *Budget[T]) startTick(now time.Duration, activeCount int, isClosed bool) (added []queuedCall[T], credit int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added, b.added, b.isClosed = b.added, nil, isClosed
	earnedCredit := b.earnedCredit.Swap(0)
	if earnedCredit > 0 {
		b.progressUntil = now + progressTimeout
	}
	earnedCredit, b.penalty = max(earnedCredit-b.penalty, 0), 0
	b.arrivals.advance(now)
	sharedCredit := max(tickCredit*maxFundedCount/int64(max(activeCount, maxFundedCount)), 1)
	return added, earnedCredit + min(sharedCredit, b.arrivals.getTickCredit())
}

// endBacklog does nothing if a call has arrived during this tick.
func (b *Budget[T]) endBacklog() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.added) == 0 {
		b.credit, b.arrivals = 0, arrivalRate{}
		b.hasCalls.Store(false)
	}
}
