package client

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// Backoff alone does not bound the retries of a client with thousands of failed calls, and it makes the oldest wait
// longest. A group's calls are therefore retried oldest first, at a rate that its answers set (journal/experiments/performance/scaling.md).
const (
	// An answer to a first attempt allows a quarter of a retry. An answer to a retry allows a whole one, so that a backlog
	// also drains without new calls.
	firstAnswerCredit, retryCost = 1, 4
	// Each tick adds tickCredit, whatever the answers: 1,600 retries per second.
	tickCredit = int64(1600 * retryCost * httpclient.SweepInterval / time.Second)
	maxCredit  = 4 * MaxBatchSize * retryCost
	// progressTimeout is the time without an answer after which the backoff grows.
	progressTimeout = 300 * time.Millisecond
)

// retryBudget holds one group's calls between their attempts.
type retryBudget struct {
	// hasCalls changes under mutex.
	hasCalls atomic.Bool
	// earnedCredit is from the answers since the last tick.
	earnedCredit atomic.Int64

	mutex sync.Mutex
	// delayed is ordered by the end of the backoff, and due by the call's deadline.
	delayed, due callHeap
	credit       int64
	// progressUntil is progressTimeout after the last tick that had an answer.
	progressUntil time.Duration
	isClosed      bool
}

func (b *retryBudget) recordAnswer(c *call) {
	switch {
	case !b.hasCalls.Load():
	case c.attemptCount == 1:
		b.earnedCredit.Add(firstAnswerCredit)
	default:
		b.earnedCredit.Add(retryCost)
	}
}

func (b *retryBudget) add(now time.Duration, c *call, isShed bool) {
	client, attemptCount := c.client, c.attemptCount
	b.mutex.Lock()
	if b.isClosed {
		b.mutex.Unlock()
		c.fail(ErrClosed)
		return
	}
	if now < b.progressUntil {
		attemptCount = 1
	}
	b.delayed.addCall(c, min(now+getBackoff(attemptCount, isShed), c.deadline))
	b.hasCalls.Store(true)
	b.mutex.Unlock()
	client.wakeMonitor()
}

// getBackoff returns the delay after attemptCount attempts.
func getBackoff(attemptCount int, isShed bool) time.Duration {
	limit := 10 * time.Millisecond << min(attemptCount-1, 5)
	if isShed {
		limit = 100 * time.Millisecond << min(attemptCount-1, 4)
	}
	return limit/2 + rand.N(limit/2)
}

// takeCalls returns the calls that this tick's credit covers, and those that get no further attempt.
// A last attempt at the deadline, outside the budget, would double the load.
func (b *retryBudget) takeCalls(now time.Duration, isClosed bool) (retried, ended []*call) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = isClosed
	earnedCredit := b.earnedCredit.Swap(0)
	if earnedCredit > 0 {
		b.progressUntil = now + progressTimeout
	}
	b.credit = min(b.credit+earnedCredit+tickCredit, maxCredit)
	for len(b.delayed) > 0 && (b.delayed[0].key <= now || isClosed) {
		c := b.delayed.popFirst()
		b.due.addCall(c, c.deadline)
	}
	for len(b.due) > 0 {
		if oldest := b.due[0].call; now >= oldest.deadline || oldest.checkCancellation() != nil {
			ended = append(ended, b.due.popFirst())
		} else if b.credit >= retryCost {
			b.credit -= retryCost
			retried = append(retried, b.due.popFirst())
		} else {
			break
		}
	}
	if len(b.delayed)+len(b.due) == 0 {
		b.credit = 0
		b.hasCalls.Store(false)
	}
	return retried, ended
}

// callHeap implements heap.Interface. It holds the keys itself, because reading each from its call is a cache miss.
type callHeap []heapEntry

type heapEntry struct {
	key  time.Duration
	call *call
}

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(i, j int) bool { return h[i].key < h[j].key }
func (h callHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *callHeap) Push(entry any)    { *h = append(*h, entry.(heapEntry)) } //nolint:errcheck // The heap holds one type.
func (h *callHeap) popFirst() *call   { return heap.Pop(h).(*call) }         //nolint:errcheck // The heap holds one type.

func (h *callHeap) addCall(c *call, key time.Duration) { heap.Push(h, heapEntry{key, c}) }

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last].call
	(*h)[last], *h = heapEntry{}, (*h)[:last]
	return c
}
