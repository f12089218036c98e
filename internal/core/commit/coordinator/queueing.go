package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// An inventory group queues a prepare behind a fixed set of reservations (participant/queue.go). Contention for a SKU
// ends because those reservations do, and because every transaction gets an attempt that stays in the queues:
//
//   - An attempt waits at a participant only while it holds nothing at a later one, and a checkout only while no attempt
//     waits behind it in its customer's order. So a reservation at the last participant waits for no queued debit and
//     ends, and by induction so do those at each earlier one.
//   - Any other queued attempt aborts. Its retry prepares in the participants' order. From exclusiveRetryCount on, its
//     customer's other transactions also wait for it, without reservations.
//
// An account has no queue, so a cart that is also contended there can starve (journal/bugs/commit/busy-customers-checkouts-starved.md).

// exclusiveRetryCount lets a customer's batch retry concurrently first.
const exclusiveRetryCount = 3

func (a *attempt) findQueuedLeg() int {
	return slices.IndexFunc(a.legs, func(leg leg) bool { return leg.verdict == commit.Queued })
}

func (a *attempt) isQueued() bool { return a.findQueuedLeg() >= 0 }

// mayWait reports whether a queued attempt holds no later participant, and all earlier ones unless its queue is stalled.
func (a *attempt) mayWait() bool {
	queuedIndex := a.findQueuedLeg()
	for i := range a.legs {
		if isStarted := a.legs[i].stage <= a.stage; isStarted && i > queuedIndex || !isStarted && i < queuedIndex && !a.legs[queuedIndex].isStalled {
			return false
		}
	}
	return !a.mustYieldToSuccessor()
}

// mustYieldToSuccessor reports whether a delayed vote could follow that of the customer's next checkout, and so apply a
// later purchase limit to an earlier order, or wait for that checkout's reservation.
func (a *attempt) mustYieldToSuccessor() bool {
	return len(a.successors) > 0 && a.transaction.operation == schema.Checkout
}

// yieldToSuccessors is a step of its own, because a successor can start while the attempt's own vote is being handled.
func (l *leader) yieldToSuccessors(now time.Time) {
	for _, sequence := range l.yieldingSequences {
		if a := l.findVotingAttempt(sequence); a != nil {
			l.advanceVoting(now, a)
		}
	}
	l.yieldingSequences = l.yieldingSequences[:0]
}

func (t *transaction) needsExclusiveAttempt() bool {
	return t.hasYielded && t.wasQueued && t.retryCount >= exclusiveRetryCount && t.operation == schema.Checkout
}

// endExclusiveRetries lets a customer's waiting transactions run concurrently again, after one has met no contention.
func (l *leader) endExclusiveRetries(ownerHash uint64) {
	for _, t := range l.blocked {
		if t.ownerHash == ownerHash {
			t.wasQueued = false
		}
	}
}

func (l *leader) isBlockedByCustomer(t *transaction) bool {
	return t.awaitedCount != nil && !t.awaitedCount.isFinished ||
		l.exclusiveByCustomer.Len() > 0 && l.exclusiveByCustomer.Find(t.ownerHash, nil) != nil ||
		l.searchersByCustomer.Len() > 0 && l.searchersByCustomer.Find(t.ownerHash, nil) != nil
}

// startBlocked starts exclusive attempts last, so that other writes wait for at most one of them.
func (l *leader) startBlocked(now time.Time) {
	blocked := l.blocked
	l.blocked = nil
	exclusive := blocked[:0]
	for _, t := range blocked {
		if t.needsExclusiveAttempt() {
			exclusive = append(exclusive, t)
		} else {
			l.startAttempt(now, t)
		}
	}
	for _, t := range exclusive {
		l.startAttempt(now, t)
	}
}

// abortQueuedAttempts follows a change of the participant's leader, which loses its queues.
func (l *leader) abortQueuedAttempts(s *outgoingStream) {
	for _, a := range l.attempts {
		if a != nil && a.phase == voting && a.isQueued() && a.legs[a.findQueuedLeg()].stream == s {
			l.concludeAttempt(a, abortAttempt)
		}
	}
}
