package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// Each batch in flight needs a connection, so a stall would cause a TLS handshake per Config.BatchDelay. The delay
	// doubles with every batchesPerDelay batches in flight, up to maxStretchedDelay.
	batchesPerDelay   = 24
	maxStretchedDelay = 32 * time.Millisecond
)

var errLeaderChanged = errors.New("the leader changed")

// batchQueue collects the checkouts for one node, whichever of its groups they belong to.
type batchQueue struct {
	mutex    sync.Mutex
	items    []*Submission
	size     int
	timer    *time.Timer
	inFlight map[*pendingBatch]struct{}
}

type pendingBatch struct {
	sentAt time.Time
	cancel context.CancelCauseFunc
}

func (n *node) enqueue(s *Submission) {
	q, config := &n.queue, &n.client.config
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.size = append(q.items, s), q.size+len(s.body)
	switch {
	case len(q.items) >= config.BatchSize || q.size >= maxBatchBytes:
		if q.timer != nil {
			q.timer.Stop()
		}
		go n.deliverBatch(q.takeItems())
	case q.timer == nil:
		q.timer = time.AfterFunc(q.getDelay(config.BatchDelay), n.flushQueue)
	case len(q.items) == 1:
		q.timer.Reset(q.getDelay(config.BatchDelay))
	}
}

func (q *batchQueue) getDelay(batchDelay time.Duration) time.Duration {
	return max(batchDelay, min(batchDelay<<min(len(q.inFlight)/batchesPerDelay, 8), maxStretchedDelay))
}

func (q *batchQueue) takeItems() []*Submission {
	items := q.items
	q.items, q.size = make([]*Submission, 0, len(items)+len(items)/4), 0
	return items
}

func (n *node) flushQueue() {
	n.queue.mutex.Lock()
	items := n.queue.takeItems()
	n.queue.mutex.Unlock()
	if len(items) > 0 {
		n.deliverBatch(items)
	}
}

// deliverBatch makes one attempt, and routes the items that need another one again. A batch mixes new checkouts with
// retries, so each attempt count has its own backoff.
func (n *node) deliverBatch(items []*Submission) {
	c := n.client
	retries, isShed := c.sendBatch(context.Background(), n, items)
	if len(retries) == 0 {
		return
	}
	type retryClass struct {
		budget       *retryBudget
		attemptCount int
	}
	retriesByClass := map[retryClass][]*Submission{}
	for _, s := range retries {
		class := retryClass{c.findBudget(s), s.attemptCount}
		retriesByClass[class] = append(retriesByClass[class], s)
	}
	for class, group := range retriesByClass {
		go func() {
			if isShed {
				class.budget.retryShed(c, group)
				return
			}
			_ = c.sleep(context.Background(), getBackoff(class.attemptCount, false)) // The next attempt reports a cancellation.
			for _, s := range group {
				c.route(s.hash, n).enqueue(s)
			}
		}()
	}
}

// trackBatch lets the route maintainer see and cancel an attempt until stop is called.
func (q *batchQueue) trackBatch(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	batch := &pendingBatch{sentAt: time.Now(), cancel: cancel}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.inFlight == nil {
		q.inFlight = map[*pendingBatch]struct{}{}
	}
	q.inFlight[batch] = struct{}{}
	return ctx, func() {
		cancel(nil)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.inFlight, batch)
	}
}

func (q *batchQueue) hasStalledBatch(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for batch := range q.inFlight {
		if now.Sub(batch.sentAt) > stallThreshold {
			return true
		}
	}
	return false
}

func (q *batchQueue) cancelBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for batch := range q.inFlight {
		batch.cancel(errLeaderChanged)
	}
}
