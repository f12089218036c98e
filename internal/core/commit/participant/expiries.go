package participant

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// Each reserved credit makes the next debits of a sold-out SKU wait for two generations of reservations: the credit's, and
// that of the debit which takes its units. An expiry has no client, and a timeout instead. So the expiries that meet a queue
// wait beside it, and those of all SKUs are reserved in one batch, when their queues have drained or the first timeout ends.
// Reserved by SKU, the expiries with several lines would keep interrupting the other queues (journal/decisions/performance/expiry-batches.md).

// waitingExpiries has those that one SKU's queue has blocked.
type waitingExpiries struct {
	prepares []*queuedPrepare
	// deadline is the first end of a timeout.
	deadline time.Time
}

func (e *waitingExpiries) add(queued *queuedPrepare) {
	e.prepares, e.deadline = append(e.prepares, queued), message.GetEarlier(e.deadline, queued.queuedAt.Add(queued.timeout))
}

// advanceExpiries follows advanceQueue of all queues, and reports whether any expiry has left its queue.
func (p *Participant) advanceExpiries(now time.Time) (hasChanged bool) {
	isDue := func(q *prepareQueue) bool { return len(q.expiries.prepares) > 0 && !now.Before(q.expiries.deadline) }
	isAwaited := func(q *prepareQueue) bool { return len(q.expiries.prepares) > 0 && q.isDraining }
	isBatchDue := slices.ContainsFunc(p.leader.queues, isDue) || !slices.ContainsFunc(p.leader.queues, isAwaited)
	for _, q := range p.leader.queues {
		if isBatchDue || q.isShared && !q.isDraining {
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
