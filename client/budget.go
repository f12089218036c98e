package client

import (
	"container/heap"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Backoff alone does not bound the retries of a client with thousands of shed checkouts, and it makes the oldest wait
// longest. A group's shed checkouts are therefore retried oldest first, at a rate that its answers set (journal/scaling.md).
const (
	// An answer to a first attempt allows a quarter of a retry. An answer to a retry allows a whole one, so that a backlog
	// also drains without new checkouts.
	firstAttemptCredit, retryCredit = 0.25, 1.0
	maxRetryCredit                  = 2 * MaxBatchSize
	// Each releaseInterval adds intervalCredit, whatever the answers.
	releaseInterval = 10 * time.Millisecond
	intervalCredit  = 16
	// progressTimeout is the time without a final answer after which the backoff grows again.
	progressTimeout = 300 * time.Millisecond
	// maxRetriedReadCount is the number of one group's reads that may be retried at a time. The others wait in order.
	maxRetriedReadCount = 32
)

var errStillShed = &APIError{StatusCode: http.StatusTooManyRequests, Code: Overloaded, Detail: "the retry timeout ended while the checkout's group was shedding load"}

// retryBudget holds the shed checkouts of one order group.
type retryBudget struct {
	// isReleasing is set while a goroutine resends waiting. It changes under mutex.
	isReleasing atomic.Bool
	mutex       sync.Mutex
	waiting     oldestFirst
	credit      float64
	answeredAt  time.Time
}

func (c *Client) findBudget(s *Submission) *retryBudget {
	if table := c.routes.Load(); table != nil {
		return &table.findGroup(orderKind, s.hash).budget
	}
	return &c.unroutedBudget
}

// countAnswer precedes the end of s. Without shed checkouts it takes no lock.
func (b *retryBudget) countAnswer(now time.Time, s *Submission) {
	credit := retryCredit
	if s.attemptCount == 1 {
		if credit = firstAttemptCredit; !b.isReleasing.Load() {
			return
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit, b.answeredAt = min(b.credit+credit, maxRetryCredit), now
}

// retryShed queues items, which have one attempt count, after their backoff. Unless another call is already doing so,
// it then resends the queue until that is empty.
func (b *retryBudget) retryShed(c *Client, items []*Submission) {
	_ = c.sleep(context.Background(), b.getBackoff(items[0].attemptCount)) // The next attempt reports a cancellation.
	for hasMore := b.addItems(items); hasMore; time.Sleep(releaseInterval) {
		now := time.Now()
		items, hasMore = b.takeDue(now, c.lifetime.Err() != nil)
		for _, s := range items {
			if now.After(s.deadline) {
				s.finishAsUnknown(errStillShed) // A last attempt outside the budget would double the load.
			} else {
				c.route(s.hash, nil).enqueue(s) // Another member would only forward to the same leader.
			}
		}
	}
}

func (b *retryBudget) getBackoff(attemptCount int) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.answeredAt) < progressTimeout {
		attemptCount = 1
	}
	return getBackoff(attemptCount, true)
}

// addItems reports whether the caller must resend the queue.
func (b *retryBudget) addItems(items []*Submission) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, s := range items {
		heap.Push(&b.waiting, s)
	}
	return !b.isReleasing.Swap(true)
}

// takeDue returns the checkouts that the credit covers. Expired and abandoned ones cost no credit, because they are only finished.
func (b *retryBudget) takeDue(now time.Time, isClosed bool) (items []*Submission, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit = min(b.credit+intervalCredit, maxRetryCredit)
	for len(b.waiting) > 0 && (b.credit >= 1 || isClosed || now.After(b.waiting[0].deadline)) {
		if oldest := b.waiting[0]; !oldest.isAbandoned() && !now.After(oldest.deadline) {
			b.credit = max(b.credit-1, 0)
		}
		items = append(items, heap.Pop(&b.waiting).(*Submission)) //nolint:errcheck // The heap holds one type.
	}
	b.isReleasing.Store(len(b.waiting) > 0)
	return items, len(b.waiting) > 0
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
