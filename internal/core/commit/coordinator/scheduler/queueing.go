package scheduler

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// An inventory group queues a prepare behind a fixed set of reservations (participant/queue.go). Contention for a SKU
// ends because those reservations do, and because every transaction gets an attempt that stays in the queues:
//
//   - An attempt waits at a participant only while it holds nothing at a later one, and a cart only while no attempt
//     waits behind it in its customer's order. So a reservation at the last participant waits for no queued debit and
//     ends, and by induction so do those at each earlier one.
//   - Any other queued attempt aborts. Its retry prepares in the participants' order. From exclusiveRetryCount on, its
//     customer's other transactions also wait for it, without reservations.
//   - No timeout undoes that. Each stage and each wait has its own. A freed unit goes to a prepare whose timeout is not
//     near, and first to one that holds the earlier inventory groups. So the attempt that holds the most waits only for
//     the current reservations at its next group. Those are of attempts that never wait again, and end after one more vote.
//
// An account has no queue, so a cart that is also contended there can starve (journal/bugs/commit/busy-customers-checkouts-starved.md).

// exclusiveRetryCount lets a customer's batch retry concurrently first.
const exclusiveRetryCount = 3

// MayWait reports whether a queued attempt holds no later participant, and all earlier ones unless its queue is stalled.
// A wait with a CreditTimeout ends by itself, and so cannot deadlock.
func MayWait(a *twophase.Attempt) bool {
	if a.CreditTimeout > 0 {
		return true
	}
	queuedIndex := a.FindQueuedBranch()
	for i := range a.Branches {
		if isStarted := a.IsStarted(i); isStarted && i > queuedIndex || !isStarted && i < queuedIndex && !a.Branches[queuedIndex].Stage.IsStalled {
			return false
		}
	}
	return !mustYieldToSuccessor(a)
}

// ObserveWait follows each MayWait that is true.
func (s *Scheduler) ObserveWait(a *twophase.Attempt) {
	if a.CreditTimeout > 0 && a.HasSuccessor() {
		s.followedExpiries = append(s.followedExpiries, a.Sequence)
	}
}

// abortBlockingExpiries lets a customer's next commit pass a queued expiry, whose queue may wait for that commit's
// reservation. An expiry stays if its timeout ends before a retry could reach the queue.
func (s *Scheduler) abortBlockingExpiries(now time.Time) {
	var blocking []uint64
	s.followedExpiries = slices.DeleteFunc(s.followedExpiries, func(sequence uint64) bool {
		a := s.attempts.FindVoting(sequence)
		if a == nil || !a.HasTimeForRetry(now) {
			return true
		}
		for successor := range a.ListSuccessors() {
			if successor.GetPhase() == twophase.Concluded && successor.Code == schema.OK {
				blocking = append(blocking, sequence)
				return true
			}
		}
		return false
	})
	for _, sequence := range blocking {
		if a := s.attempts.FindVoting(sequence); a != nil {
			s.host.ConcludeAttempt(now, a, twophase.AbortCode)
		}
	}
}

// IsQueueTimeout reports whether vote ends a wait in a queue that was not known to be stalled. As after the attempt's own
// timeout, the retry follows the hints. In the participants' order it could reserve other SKUs behind a unit in doubt.
func IsQueueTimeout(branch *twophase.Branch, vote *commit.Vote) bool {
	return vote.Verdict == commit.Contended && branch.Verdict == commit.Queued && !branch.Stage.IsStalled
}

// MustReleaseEarlierSKUs reports whether vote shows that a cart withholds other SKUs while it waits for a transaction in doubt.
// Its retry prepares that group first. On slow links, every queue appears stalled.
func MustReleaseEarlierSKUs(a *twophase.Attempt, branch *twophase.Branch, vote *commit.Vote) bool {
	if !vote.IsStalled || !a.Plan.IsCart() || a.EstimateQueueWait() >= commit.MinStallTimeout {
		return false
	}
	for i := 0; &a.Branches[i] != branch; i++ {
		if a.Branches[i].Verdict == commit.Yes && !a.Branches[i].Stream.IsPayment() {
			return true
		}
	}
	return false
}

// ResolveLateVote changes a commit.LateYes into a commit.Yes or a commit.Contended.
func ResolveLateVote(a *twophase.Attempt, vote *commit.Vote) {
	switch {
	case vote.Verdict != commit.LateYes:
	case mustYieldToSuccessor(a):
		*vote = commit.Vote{Verdict: commit.Contended}
	default:
		vote.Verdict = commit.Yes
	}
}

// mustYieldToSuccessor reports whether a delayed vote could follow that of the customer's next cart, and so apply a
// later purchase limit to an earlier order, or wait for that cart's reservation.
func mustYieldToSuccessor(a *twophase.Attempt) bool { return a.HasSuccessor() && a.Plan.IsCart() }

// MayAwaitCount reports whether a retry may wait for a count of purchases before it takes the participants' order.
func (t *Transaction) MayAwaitCount() bool { return t.retry.Count < exclusiveRetryCount }

// RecordContention precedes the abort of an attempt that is contended, or is queued and may not wait. isAwaitingCount
// requires MayAwaitCount. Such a retry needs every group's limits before it waits anywhere.
func (t *Transaction) RecordContention(isAwaitingCount bool) {
	queuedIndex, first := t.attempt.FindQueuedBranch(), &t.attempt.Branches[0]
	isPaymentContended := queuedIndex < 0 && first.Stream.IsPayment() && first.Verdict == commit.Contended
	t.retry.QueuedBranchIndex = int16(queuedIndex)
	switch {
	case isAwaitingCount && isPaymentContended:
		t.retry.Reason = PaymentContendedDuringCount
	case isAwaitingCount:
		t.retry.Reason = NoContention
	case isPaymentContended:
		t.retry.Reason = PaymentContended
	case queuedIndex >= 0:
		t.retry.Reason = LeftQueue
	default:
		t.retry.Reason = Contended
	}
}

func (t *Transaction) needsExclusiveAttempt() bool {
	return t.retry.Reason == LeftQueue && t.retry.Count >= exclusiveRetryCount && t.Plan.IsCart()
}

func (t *Transaction) dropExclusiveAttempt() {
	if t.retry.Reason == LeftQueue {
		t.retry.Reason = Contended
	}
}

// endExclusiveRetries lets a customer's waiting transactions run concurrently again, after one has met no contention.
func (s *Scheduler) endExclusiveRetries(ownerHash uint64) {
	for _, t := range s.blocked {
		if t.Plan.OwnerHash == ownerHash {
			t.dropExclusiveAttempt()
		}
	}
}

// BlockCustomer makes the other transactions of the customer of t wait without reservations, until UnblockCustomer.
func (s *Scheduler) BlockCustomer(t *Transaction) { s.searching.Add(t.Plan.OwnerHash, t) }

// UnblockCustomer does nothing without a BlockCustomer.
func (s *Scheduler) UnblockCustomer(t *Transaction) { s.searching.Remove(t.Plan.OwnerHash, t) }

// isBlocked lets the end of a hold, which has a deadline, make an exclusive attempt yield. New holds wait, so few can do that.
func (s *Scheduler) isBlocked(t *Transaction) bool {
	return t.blocker != nil && t.blocker.IsBlocking() ||
		s.exclusive.Len() > 0 && t.Plan.Spec.ActiveHolds >= 0 && s.exclusive.Find(t.Plan.OwnerHash, nil) != nil ||
		s.searching.Len() > 0 && s.searching.Find(t.Plan.OwnerHash, nil) != nil
}

// startBlocked starts exclusive attempts last, so that other writes wait for at most one of them.
func (s *Scheduler) startBlocked(now time.Time) {
	blocked := s.blocked
	s.blocked = nil
	exclusive := blocked[:0]
	for _, t := range blocked {
		if t.needsExclusiveAttempt() {
			exclusive = append(exclusive, t)
		} else {
			s.Start(now, t)
		}
	}
	for _, t := range exclusive {
		s.Start(now, t)
	}
}
