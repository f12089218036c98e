package admission

import (
	"iter"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	// maxQueuedWork bounds the memory of one priority's queue. It holds a failover at 250,000 checkouts per second.
	maxQueuedWork Work = 16 << 20
	// maxStepWork is about a millisecond.
	maxStepWork Work = 64 << 10
)

// Queue holds the requests of type T that a leader has yet to start. It lasts for one term.
type Queue[T any] struct {
	// Start begins to serve a request, whose Ticket must be finished or cancelled later. Shed refuses one.
	Start func(now time.Time, request T, ticket Ticket)
	Shed  func(request T)
	// DropIfExpired answers a request whose deadline has passed, and reports whether it did.
	DropIfExpired func(now time.Time, request T) bool
	lanes         [PriorityCount]lane[T]
}

// lane is the part of a Queue for one priority.
type lane[T any] struct {
	window   window
	detector overloadDetector
	// items[head:] are waiting.
	items      []queuedItem[T]
	head       int
	queuedWork Work
}

type queuedItem[T any] struct {
	request T
	work    Work
	addedAt time.Time
}

// Add queues or sheds a request.
func (q *Queue[T]) Add(now time.Time, priority Priority, work Work, request T) {
	if q.DropIfExpired(now, request) {
		return
	}
	if priority == Urgent {
		q.Start(now, request, Ticket{})
		return
	}
	if priority == Batch {
		priority = Write
	}
	l := &q.lanes[priority]
	l.detector.arrivedWork += work
	if l.queuedWork >= maxQueuedWork {
		q.Shed(request)
		return
	}
	l.items = append(l.items, queuedItem[T]{request, work, now})
	l.queuedWork += work
}

// Flush starts the requests for which there is room, in the order of priority. Its result is as for message.Actor.
func (q *Queue[T]) Flush(now time.Time) (wakeAt time.Time) {
	stepWork := Work(0)
	for _, priority := range [...]Priority{Read, Write, Bulk} {
		l, times := &q.lanes[priority], delays[priority]
		completedWork := l.window.advance(now, times.serviceTime)
		l.detector.observe(now, times.queueTime, completedWork, l.queuedWork)
		l.window.isOverloaded = l.detector.isOverloaded(now)
		// The oldest requests are the closest to their clients' timeouts.
		for l.isLate(now, times.queueTime) {
			l.detector.markOverloaded(now)
			q.Shed(l.takeOldest().request)
		}
		for q.dropExpired(now, l); l.queuedWork > 0 && l.window.hasRoom() && stepWork < maxStepWork; q.dropExpired(now, l) {
			item := l.takeOldest()
			stepWork += item.work
			q.Start(now, item.request, l.window.issueTicket(item.work))
		}
		if l.queuedWork > 0 && l.window.hasRoom() {
			wakeAt = now
		} else if l.queuedWork > 0 {
			wakeAt = message.GetEarlier(wakeAt, l.window.rotateAt)
		}
	}
	return wakeAt
}

func (q *Queue[T]) dropExpired(now time.Time, l *lane[T]) {
	for l.queuedWork > 0 && q.DropIfExpired(now, l.items[l.head].request) {
		l.takeOldest()
	}
}

func (l *lane[T]) isLate(now time.Time, queueTime time.Duration) bool {
	return l.queuedWork > 0 && l.detector.isOverloaded(now) && now.Sub(l.items[l.head].addedAt) > queueTime
}

func (l *lane[T]) takeOldest() queuedItem[T] {
	item := l.items[l.head]
	l.queuedWork -= item.work
	l.head++
	if 4*l.head > 3*len(l.items) {
		l.items, l.head = slices.Delete(l.items, 0, l.head), 0
	}
	return item
}

// All yields the waiting requests.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := range q.lanes {
			for _, item := range q.lanes[i].items[q.lanes[i].head:] {
				if !yield(item.request) {
					return
				}
			}
		}
	}
}
