package participant

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// Each reserved credit makes the debits of a sold-out SKU wait for two more generations of reservations: the credit's, and
// that of the debit which takes its units. An expiry has no client, and a timeout instead. So the expiries that meet a queue
// wait beside it, and those of all SKUs are reserved in one batch, when their queues have drained or the first timeout ends.
// Reserved by SKU, the expiries with several lines would keep interrupting the other queues (journal/decisions/performance/expiry-batches.md).

// maxDebitDelay is how long expiries may keep a queue from draining. On slow links the time between two batches is too
// short for a No. journal/bugs/commit/expiries-starved-declines.md has the trade-off.
const maxDebitDelay = 700 * time.Millisecond

// waitingExpiries has those that one SKU's queue has blocked.
type waitingExpiries struct {
	prepares []*queuedPrepare
	// deadline is the first end of a timeout.
	firstQueuedAt, deadline time.Time
}

func (e *waitingExpiries) add(queued *queuedPrepare) {
	e.prepares, e.deadline = append(e.prepares, queued), message.GetEarlier(e.deadline, queued.queuedAt.Add(queued.timeout))
	e.firstQueuedAt = message.GetEarlier(e.firstQueuedAt, queued.queuedAt)
}

// mustDrain reports whether no expiry may pass the debits of q. As for other credits, that ends once an expiry is the
// oldest and has waited for drainTime, because a queue whose debits keep aborting never drains.
func (q *prepareQueue) mustDrain(now time.Time) bool {
	first := q.expiries.firstQueuedAt
	isOldest := !first.IsZero() && first.Before(q.debits.firstQueuedAt) && now.Sub(first) >= q.drainTime
	return !isOldest && !q.isShared && q.isStarving(now)
}

// isStarving reports whether the debits of q need more time than the batches leave. A queue that is never empty is only busy
// if each debit leaves it within maxDebitDelay, and a drain would take less than that.
func (q *prepareQueue) isStarving(now time.Time) bool {
	if q.undrainedSince.IsZero() || now.Sub(q.undrainedSince) < maxDebitDelay {
		return false
	}
	return now.Sub(q.debits.firstQueuedAt) >= maxDebitDelay || q.drainTime >= maxDebitDelay
}

// getExpiryDeadline returns when q starts a batch although debits wait, or the zero time.
func (q *prepareQueue) getExpiryDeadline(now time.Time) time.Time {
	if q.mustDrain(now) {
		return time.Time{}
	}
	return q.expiries.deadline
}

// advanceExpiries follows advanceQueue of all queues, and reports whether any expiry has left its queue.
func (p *Participant) advanceExpiries(now time.Time) (hasChanged bool) {
	isDue := func(q *prepareQueue) bool {
		deadline := q.getExpiryDeadline(now)
		return !deadline.IsZero() && !now.Before(deadline)
	}
	isAwaited := func(q *prepareQueue) bool { return len(q.expiries.prepares) > 0 && !q.undrainedSince.IsZero() }
	isBatchDue := slices.ContainsFunc(p.leader.queues, isDue) || !slices.ContainsFunc(p.leader.queues, isAwaited)
	for _, q := range p.leader.queues {
		if isBatchDue && !q.mustDrain(now) || q.isShared && q.undrainedSince.IsZero() {
			waiting := q.expiries.prepares
			q.expiries = waitingExpiries{}
			for _, queued := range waiting {
				if !queued.hasLeft() {
					p.dequeuePrepare(queued, false)
					hasChanged = true
				}
			}
		}
	}
	return hasChanged
}

// isExpiryBlockedBy takes a queue of one of its SKUs. previous is the wait that it has just ended, or nil. It moves at most
// once, since two queues could otherwise pass it back and forth for as long as they are busy.
func (p *Participant) isExpiryBlockedBy(q *prepareQueue, pending *pendingPrepare, prepare *decodedPrepare, previous *queuedPrepare) bool {
	if previous != nil {
		return !previous.hasMoved && !prepare.HasPriority && q.mustDrain(p.now)
	}
	return len(q.expiries.prepares) > 0 || p.isBlockedBy(q, getRank(pending, prepare))
}
