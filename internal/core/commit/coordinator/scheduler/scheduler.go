// Package scheduler decides when a transaction makes an attempt, and in which order the attempt prepares.
//
// Nothing here decides an outcome from a guess: a hint only orders prepares, and a decline needs a vote from during its
// request. The package names no operation. It reads an operation.Plan and the traits of its Spec.
package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/hashmap"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	firstRetryBackoff    = 2 * time.Millisecond
	maxRetryBackoffShift = 2
	// backoffPerRetry bounds the rate of retries, however many transactions wait.
	backoffPerRetry = 50 * time.Microsecond
	// maxStartCount bounds the parked transactions that start in one call, so that votes are not delayed behind them.
	maxStartCount = 512
)

// Host carries out the decisions of a Scheduler.
type Host interface {
	// AddAttempt passes a new attempt of t to twophase.Manager.Add.
	AddAttempt(now time.Time, t *Transaction) *twophase.Attempt
	// CanIssueTimestamp reports whether a new attempt would get a current timestamp.
	CanIssueTimestamp(now time.Time) bool
	// IsLateCheckout reports whether the hold of t is due, so that t can no longer commit.
	IsLateCheckout(now time.Time, t *Transaction) bool
	// ConcludeAttempt calls ObserveConclusion, and concludes and advances a.
	ConcludeAttempt(now time.Time, a *twophase.Attempt, code schema.Code)
	// ExpireTransaction ends a Decided transaction that has no attempt, without an outcome.
	ExpireTransaction(t *Transaction)
	// ShedTransaction is ExpireTransaction with the code schema.Throttled.
	ShedTransaction(t *Transaction)
	// ExpireWaiter ends a duplicate request that its transaction has dropped.
	ExpireWaiter(w Waiter)
}

// Scheduler has the waiting transactions of one term.
type Scheduler struct {
	// IsExpiryPaused keeps transactions beyond their deadlines, for fault injection.
	IsExpiryPaused bool

	attempts *twophase.Manager
	host     Host
	hasher   index.Hasher
	random   *rand.Rand

	// Each list has the transactions of one TransactionState. parked is by stream, and backingOff in no order.
	backingOff, delayedCredits, blocked, suspended []*Transaction
	parked                                         map[*twophase.Stream][]*Transaction
	// retryAt is when StartRetries next visits backingOff.
	retryAt time.Time
	// expiryScanAt is when expireTransactions next visits suspended and parked.
	expiryScanAt time.Time

	// followedExpiries has the sequences of the queued expiries that have a successor.
	followedExpiries []uint64
	// exclusive and searching have the transactions that block all others with their owner's hash.
	exclusive, searching hashmap.Map[Transaction]
	contendedRows        hashmap.Map[contendedRow]
	// creditCounts counts the proposed credits of accounts by customer hash. A collision costs only a retry.
	creditCounts [4096]uint32
	hints        stockHints

	// Scratch space.
	forecasts []Forecast
	stages    []twophase.Stage
}

// New returns a Scheduler that starts the attempts of a Manager.
func New(attempts *twophase.Manager, host Host, hasher index.Hasher, random *rand.Rand) *Scheduler {
	return &Scheduler{
		attempts: attempts, host: host, hasher: hasher, random: random, hints: stockHints{}, parked: map[*twophase.Stream][]*Transaction{},
	}
}

// Start gives a transaction without an attempt its next state: it makes an attempt, waits, or expires.
func (s *Scheduler) Start(now time.Time, t *Transaction) {
	switch {
	case s.expireIfAbandoned(now, t):
	case now.After(t.deadline):
		t.state, s.suspended = Suspended, append(s.suspended, t)
		t.ReleaseAdmission()
	case s.mustDelayCredit(t):
		t.state, s.delayedCredits = DelayedBehindDebit, append(s.delayedCredits, t)
		if now.Sub(t.arrivedAt) >= minCreditDelay {
			t.ReleaseAdmission()
		}
	case s.isBlocked(t):
		t.state, s.blocked = Blocked, append(s.blocked, t)
		t.ReleaseAdmission()
	case !s.host.CanIssueTimestamp(now): // No other request could start either, so t keeps its admission.
		t.state, s.blocked = Blocked, append(s.blocked, t)
	default:
		if unreachable := s.findUnreachable(now, t); unreachable != nil {
			s.park(now, t, unreachable)
		} else {
			s.startAttempt(now, t)
		}
	}
}

func (s *Scheduler) startAttempt(now time.Time, t *Transaction) {
	a := s.host.AddAttempt(now, t)
	t.state, t.attempt = Running, a
	s.attempts.AddBranches(a)
	if !t.applyPendingDecline(a) && a.CreditTimeout == 0 {
		s.assignStages(now, t, a)
	}
	if t.needsExclusiveAttempt() {
		s.exclusive.Add(t.Plan.OwnerHash, t)
	}
	t.retry.Reason = NoContention
	s.attempts.Start(now, a)
}

// findUnreachable returns a stream without which an attempt's reservations would only block stock, or nil.
func (s *Scheduler) findUnreachable(now time.Time, t *Transaction) *twophase.Stream {
	for i := range t.Plan.Changes {
		if stream := s.attempts.GetStream(t.Plan.Changes[i].Group); !stream.IsReachable(now) {
			return stream
		}
	}
	if !t.Plan.HasAccountChange() { // Its reservations last until a payment group has witnessed its commit.
		return s.attempts.FindUnreachablePayment(now)
	}
	return nil
}

// park makes room for other requests only if they can finish, which all writes need a payment group for.
// Otherwise they stay in the admission queue, where they expire or are shed. A creation shares its lane with lists and the feed.
//
// If too many wait already, t would block the requests for other groups, so it is shed instead. A checkout waits out a stall first.
func (s *Scheduler) park(now time.Time, t *Transaction, unreachable *twophase.Stream) {
	silence := unreachable.GetSilence(now)
	mayOthersFinish := t.isCreation() || s.attempts.FindUnreachablePayment(now) == nil && (s.hasAlternative(unreachable) || silence >= admission.ClientTimeout)
	if mayOthersFinish && !t.ReleaseAdmission() && (t.isReturn() || silence >= admission.MaxStallDuration) {
		t.state = Decided
		s.host.ShedTransaction(t)
		return
	}
	t.state, s.parked[unreachable] = Parked, append(s.parked[unreachable], t)
}

// hasAlternative reports whether some checkouts need another group instead of that of stream. If none does, and the group
// is only slow, the room would admit a whole backlog, which would then reach it at once.
func (s *Scheduler) hasAlternative(stream *twophase.Stream) bool {
	return slices.ContainsFunc(s.attempts.ListStreams(), func(other *twophase.Stream) bool { return other != stream && other.IsPayment() == stream.IsPayment() })
}

// StartParked starts the transactions whose participant is reachable again.
func (s *Scheduler) StartParked(now time.Time) {
	if len(s.parked) == 0 {
		return
	}
	for _, stream := range s.attempts.ListStreams() {
		for count := 0; count < maxStartCount && len(s.parked[stream]) > 0 && stream.IsReachable(now); count++ {
			queue := s.parked[stream]
			t := queue[0]
			queue[0], s.parked[stream] = nil, queue[1:]
			s.Start(now, t)
		}
		if len(s.parked[stream]) == 0 {
			delete(s.parked, stream)
		}
	}
}

// ObserveConclusion precedes each twophase.Manager.Conclude of an attempt of t.
func (s *Scheduler) ObserveConclusion(t *Transaction, code schema.Code) {
	if s.exclusive.Remove(t.Plan.OwnerHash, t) && !t.attempt.HasQueuedVote() && code != twophase.AbortCode {
		s.endExclusiveRetries(t.Plan.OwnerHash)
	}
}

// ObserveProposal follows the proposal of an attempt of t.
func (s *Scheduler) ObserveProposal(t *Transaction) {
	if t.attempt.Code != twophase.AbortCode {
		t.state = Decided
	}
	if t.attempt.Code == schema.OK && t.creditsAccount() {
		*s.getCreditCount(t)++
	}
	t.attempt = nil
}

// ScheduleRetry follows an applied abort. The random backoff separates carts that keep contending with each other.
// blocker may be nil, and isProvingLimit is as in Retry.
func (s *Scheduler) ScheduleRetry(now time.Time, t *Transaction, blocker Blocker, isProvingLimit bool) {
	backoff := max(firstRetryBackoff<<min(t.retry.Count, maxRetryBackoffShift), time.Duration(len(s.backingOff))*backoffPerRetry)
	t.retry.Count++
	t.blocker, t.retry.IsProvingLimit = blocker, isProvingLimit
	t.ReleaseAdmission()
	t.retryAt = now.Add(time.Duration(s.random.Int64N(int64(backoff))))
	if len(s.backingOff) == 0 || t.retryAt.Before(s.retryAt) {
		s.retryAt = t.retryAt
	}
	if t.state != Decided { // A decline can follow the proposal of the abort.
		t.state = BackingOff
	}
	s.backingOff = append(s.backingOff, t)
}

// StartRetries starts the transactions whose backoff has ended.
func (s *Scheduler) StartRetries(now time.Time) {
	if len(s.backingOff) == 0 || now.Before(s.retryAt) {
		return
	}
	s.retryAt = now.Add(firstRetryBackoff / 2)
	s.backingOff = slices.DeleteFunc(s.backingOff, func(t *Transaction) bool {
		isDue := !now.Before(t.retryAt)
		if isDue {
			s.Start(now, t)
		}
		return isDue
	})
}

// GetRetryTime returns when StartRetries must run, or the zero time.
func (s *Scheduler) GetRetryTime() time.Time {
	if len(s.backingOff) == 0 {
		return time.Time{}
	}
	return s.retryAt
}

// StartUnblocked starts the transactions that have waited for other ones.
func (s *Scheduler) StartUnblocked(now time.Time) {
	s.startDelayedCredits(now)
	s.startBlocked(now)
}

// Sweep must run every twophase.SweepInterval while NeedsSweep is true.
func (s *Scheduler) Sweep(now time.Time) {
	s.expireTransactions(now)
	s.abortBlockingExpiries(now)
	s.removeUncontendedRows()
}

// NeedsSweep reports whether a transaction waits for an event that may never come.
func (s *Scheduler) NeedsSweep() bool {
	return len(s.delayedCredits) > 0 || len(s.suspended) > 0 || len(s.blocked) > 0 || len(s.parked) > 0
}
