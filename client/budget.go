package client

import (
	"container/heap"
	"sync"
	"time"
)

// Backoff alone does not bound the retries of a client with thousands of shed checkouts, and it makes the oldest wait
// longest. A node's shed checkouts are therefore retried oldest first, at a rate that its answers set (journal/scaling.md).
const (
	// An answer to a first attempt allows a quarter of a retry. An answer to a retry allows a whole one, so that a backlog
	// also drains without new checkouts.
	firstAttemptCredit, retryCredit = 0.25, 1
	maxRetryCredit                  = 2 * MaxBatchSize
	// Each releaseInterval adds intervalCredit, whatever the answers.
	releaseInterval = 10 * time.Millisecond
	intervalCredit  = 16
	// progressTimeout is the time without a final answer after which the backoff grows again.
	progressTimeout = 300 * time.Millisecond
)

// retryBudget holds the checkouts that one node has shed.
type retryBudget struct {
	mutex       sync.Mutex
	waiting     oldestFirst
	credit      float64
	creditedAt  time.Time
	isReleasing bool
}

func (b *retryBudget) addCredit(now time.Time, credit float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit, b.creditedAt = min(b.credit+credit, maxRetryCredit), now
}

// getBackoff returns the delay before shed checkouts join the queue.
func (b *retryBudget) getBackoff(attemptCount int) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.creditedAt) < progressTimeout {
		attemptCount = 1
	}
	return getBackoff(attemptCount, true)
}

// retryShed queues items. Unless another call is already doing so, it then resends the queue until that is empty.
func (n *node) retryShed(items []*Submission) {
	c, b := n.client, &n.budget
	b.mutex.Lock()
	for _, s := range items {
		heap.Push(&b.waiting, s)
	}
	hasMore := !b.isReleasing
	b.isReleasing = true
	b.mutex.Unlock()
	for hasMore {
		items, hasMore = b.takeDue(time.Now(), c.lifetime.Err() != nil)
		for _, s := range items {
			// Another member would only forward to the same leader, but it helps if this node is cut off from its peers.
			if c.routes.Load() == nil || s.attemptCount%8 == 0 {
				c.route(s.hash, n).enqueue(s)
			} else {
				c.route(s.hash, nil).enqueue(s)
			}
		}
		if hasMore {
			time.Sleep(releaseInterval)
		}
	}
}

// takeDue returns the checkouts that the credit covers, and those whose next attempt is their last.
func (b *retryBudget) takeDue(now time.Time, isClosed bool) (items []*Submission, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit = min(b.credit+intervalCredit, maxRetryCredit)
	for len(b.waiting) > 0 && (b.credit >= 1 || isClosed || now.After(b.waiting[0].deadline)) {
		b.credit = max(b.credit-1, 0)
		items = append(items, heap.Pop(&b.waiting).(*Submission)) //nolint:errcheck // The heap holds one type.
	}
	b.isReleasing = len(b.waiting) > 0
	return items, b.isReleasing
}

// oldestFirst implements heap.Interface.
type oldestFirst []*Submission

func (h oldestFirst) Len() int           { return len(h) }
func (h oldestFirst) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }
func (h oldestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *oldestFirst) Push(s any)        { *h = append(*h, s.(*Submission)) } //nolint:errcheck // The heap holds one type.

func (h *oldestFirst) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}
