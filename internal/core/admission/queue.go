package admission

import (
	"iter"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxQueuedWork bounds the memory of one lane's queue. It holds a failover at 250,000 checkouts per second.
	maxQueuedWork Work = 16 << 20
	// maxStepWork is about a millisecond.
	maxStepWork = minWindow / 2
	// A request whose wait and expected service exceed maxTimelyLatency starts only while no later one waits. Its client is
	// about to give up, and serving such requests in order would make all that follow them as late.
	maxTimelyLatency = ClientTimeout - serviceTime
	// maxPause follows one bulk request or large page.
	maxPause = ClientTimeout
	// MaxStallDuration is how long requests may pile up before that counts as an outage. It covers a stall of 2 s.
	MaxStallDuration = 2500 * time.Millisecond
)

// Queue holds the requests of type T that a leader has yet to start. It lasts for one term.
type Queue[T any] struct {
	// Start begins to serve a request, whose Ticket must be finished or cancelled later. Shed refuses one.
	Start func(now time.Time, request T, ticket Ticket)
	Shed  func(request T, code schema.Code)
	// DropIfExpired answers a request whose deadline has passed, and reports whether it did.
	DropIfExpired func(now time.Time, request T) bool
	lanes         [laneCount]lane[T]
	// largePageAt is when the last large page started.
	largePageAt time.Time
}

// lane is the part of a Queue for one laneKind.
type lane[T any] struct {
	window   window
	detector overloadDetector
	// completed has the time constant of the lane's latency under overload.
	completed   recentWork
	pausedUntil time.Time
	// overdue has the requests that would miss maxTimelyLatency, and timely the later ones.
	overdue, timely fifo[queuedItem[T]]
	queuedWork      Work
	// shortAt is when queuedWork was last at most minWindow.
	shortAt time.Time
}

type queuedItem[T any] struct {
	request    T
	work       Work
	owner      ownerHash
	isFeedPage bool
	addedAt    time.Time
}

// Prefetch is a hint that a write is about to be added. encoded is its schema.Request.
func (q *Queue[T]) Prefetch(encoded []byte) {
	cpucache.PrefetchValue(q.lanes[writeLane].window.owners.getBucket(hashOwner(encoded)))
}

// Add queues or sheds an unexpired request. encoded is its schema.Request.
func (q *Queue[T]) Add(now time.Time, priority Priority, encoded []byte, request T) {
	if priority == Urgent {
		q.Start(now, request, Ticket{})
		return
	}
	kind := selectLane(priority, encoded)
	l, work, owner := &q.lanes[kind], MeasureWork(encoded), hashOwner(encoded)
	switch {
	case l.window.owners.isAtLimit(owner):
		q.Shed(request, schema.Throttled)
	case l.isFull(now):
		l.detector.markOverloaded(now)
		q.Shed(request, laneTraits[kind].shedCode)
	default:
		if l.queuedWork <= minWindow {
			l.shortAt = now
		}
		l.window.owners.add(owner)
		l.timely.push(queuedItem[T]{request, work, owner, schema.PeekOperation(encoded) == schema.ListEvents, now})
		l.queuedWork += work
		l.detector.arrivedWork += work
	}
}

// isFull lets an overloaded leader refuse a request when it arrives, and not after it has waited in vain. A short queue
// remains, because requests complete in bursts, and the window would otherwise be empty until new ones are decoded.
func (l *lane[T]) isFull(now time.Time) bool {
	if !l.detector.isOverloaded(now) {
		return l.queuedWork >= maxQueuedWork
	}
	limit := max(l.completed.get(), l.window.getSize()+l.window.recent.get()/2)
	return l.queuedWork+l.window.getStartedWork() >= min(limit, maxQueuedWork)
}

// Flush starts the requests for which there is room, in the order of the lanes. Its result is as for message.Actor.
func (q *Queue[T]) Flush(now time.Time) (wakeAt time.Time) {
	for kind := range laneCount {
		l, stepWork := &q.lanes[kind], Work(0) // With one step for all, a flood of reads would let no write start.
		l.advance(now, kind, q.largePageAt)
		for l.queuedWork > 0 && stepWork < maxStepWork {
			if q.dropOldestIfLate(now, kind) {
				continue // This is too cheap to end a step, and the window would stay empty until the last drop.
			}
			if !l.window.hasRoom(l.window.getSize()) || now.Before(l.pausedUntil) {
				break
			}
			stepWork += q.startNext(now, kind)
		}
		if stepWork > 0 {
			l.window.latency.advance(now) // Some requests are answered as they start.
		}
		l.detector.observeQueue(now, laneTraits[kind].queueTime, l.queuedWork)
		switch {
		case l.queuedWork == 0:
		case stepWork >= maxStepWork:
			wakeAt = now
		case l.window.hasRoom(l.window.getSize()):
			wakeAt = message.GetEarlier(wakeAt, l.pausedUntil)
		default:
			wakeAt = message.GetEarlier(wakeAt, l.window.rotateAt)
		}
	}
	return wakeAt
}

func (l *lane[T]) advance(now time.Time, kind laneKind, largePageAt time.Time) {
	times := laneTraits[kind]
	completedWork := l.window.advance(now, times.serviceTime)
	if l.detector.endsInterval(now, times.queueTime, completedWork) {
		l.window.latency.endInterval(now, largePageAt)
	}
	if kind == writeLane { // Only its window and its queue count in the same units.
		l.detector.startedWork, l.detector.hasLatencyRisen = l.window.getStartedWork(), l.window.latency.hasRisen()
	}
	l.detector.observe(now, times.queueTime, completedWork, l.queuedWork)
	l.window.isOverloaded, l.window.hasReads = l.detector.isOverloaded(now) || l.detector.steepCount > 0, kind == readLane
	l.completed.advance(now, times.queueTime*3/2)
	l.completed.add(completedWork)
	timelyWait := max(maxTimelyLatency-max(l.window.latency.latest, serviceTime), serviceTime)
	for kind != bulkLane && !l.timely.isEmpty() && now.Sub(l.timely.peek().addedAt) > timelyWait {
		l.overdue.push(l.timely.pop())
	}
}

// dropOldestIfLate drops or sheds the oldest request of a lane if it has waited too long, and reports whether it did.
func (q *Queue[T]) dropOldestIfLate(now time.Time, kind laneKind) bool {
	l := &q.lanes[kind]
	switch oldest := selectQueue(&l.overdue, &l.timely).peek(); {
	case q.DropIfExpired(now, oldest.request):
		// An outage counts as an overload. Its clients' retries would otherwise occupy the nodes, and the requests
		// that they have abandoned would be the first to start afterwards.
		if l.queuedWork > minWindow && now.Sub(l.shortAt) >= MaxStallDuration && !l.detector.isDraining(now) {
			l.detector.markOverloaded(now)
		}
		l.dropOldest()
	case l.detector.isOverloaded(now) && now.Sub(oldest.addedAt) > laneTraits[kind].queueTime:
		l.detector.markOverloaded(now)
		q.Shed(l.dropOldest(), laneTraits[kind].shedCode)
	default:
		return false
	}
	return true
}

// startNext returns the work of the request that it starts.
func (q *Queue[T]) startNext(now time.Time, kind laneKind) Work {
	l := &q.lanes[kind]
	item := l.takeItem(selectQueue(&l.timely, &l.overdue))
	if q.DropIfExpired(now, item.request) {
		l.window.owners.remove(item.owner)
		return 0
	}
	ticket := Ticket{work: int32(item.work), owner: item.owner, isFeedPage: item.isFeedPage}
	if traits := &laneTraits[kind]; traits.hasHiddenWork {
		ticket.hiddenWork, ticket.isEstimate = int32(max(l.window.meanHiddenWork, traits.minEstimate)), true
	}
	if kind == bulkLane {
		work := item.work
		if item.isFeedPage { // The window keeps counting its limit, which bounds the memory of the responses.
			work = l.window.feed.estimateWork(work)
		}
		l.pausedUntil = now.Add(getPause(work, q.getExcessLatency()))
	} else if excess := Work(ticket.hiddenWork) - maxRecordWork; kind == pageLane && excess > 0 {
		// The window does not cover a page's transfer and rendering.
		q.largePageAt, l.pausedUntil = now, now.Add(q.getPagePause(now, excess))
	}
	q.Start(now, item.request, l.window.issueTicket(ticket))
	return ticket.getTotalWork()
}

// getPause returns the time after a bulk request or a large page in which no other starts. It grows with the shoppers'
// excessLatency, because even one such request at a time keeps a core busy on several nodes.
func getPause(work Work, excessLatency time.Duration) time.Duration {
	return min(excessLatency*time.Duration(work)/time.Duration(minOverloadedWindow), maxPause)
}

// getPagePause counts only the latency that pages may have caused, unless there is an overload. They are shoppers' requests
// too, so unlike bulk work they do not yield to the latency of a link.
func (q *Queue[T]) getPagePause(now time.Time, work Work) time.Duration {
	excessLatency, causedLatency := q.getExcessLatency(), time.Duration(0)
	for _, kind := range [...]laneKind{readLane, writeLane} {
		l := &q.lanes[kind]
		excess, isBaseStale := l.window.latency.getExcess(now)
		switch {
		case l.detector.isOverloaded(now):
			return getPause(work, excessLatency)
		case isBaseStale && excessLatency > 0:
			return maxPause
		}
		causedLatency = max(causedLatency, excess)
	}
	return getPause(work, min(excessLatency, causedLatency))
}

// getExcessLatency returns the shoppers' latency beyond normalLatency, up to serviceTime.
func (q *Queue[T]) getExcessLatency() time.Duration {
	admittedWork, recentWork := Work(0), minCredit
	for _, kind := range [...]laneKind{readLane, writeLane} {
		l := &q.lanes[kind]
		admittedWork += l.queuedWork + l.window.getStartedWork()
		recentWork += l.window.recent.get()
	}
	latency := serviceTime * time.Duration(admittedWork) / time.Duration(recentWork) // Little's law
	return min(max(latency-normalLatency, 0), serviceTime)
}

func (l *lane[T]) dropOldest() T {
	item := l.takeItem(selectQueue(&l.overdue, &l.timely))
	l.window.owners.remove(item.owner)
	return item.request
}

func (l *lane[T]) takeItem(items *fifo[queuedItem[T]]) queuedItem[T] {
	item := items.pop()
	l.queuedWork -= item.work
	return item
}

// HasOverdue reports whether later requests are passing earlier ones.
func (q *Queue[T]) HasOverdue() bool {
	return q.lanes[readLane].isOvertaken(&q.lanes[pageLane]) || q.lanes[writeLane].isOvertaken(&q.lanes[returnLane])
}

// isOvertaken takes the other lane of the same Priority.
func (l *lane[T]) isOvertaken(other *lane[T]) bool {
	isOtherActive := other.window.getStartedWork() > 0 || other.window.recent.get() > 1
	return !l.overdue.isEmpty() || other.queuedWork > 0 || l.queuedWork > 0 && isOtherActive
}

// All yields the waiting requests.
func (q *Queue[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := range q.lanes {
			for _, item := range slices.Concat(q.lanes[i].overdue.list(), q.lanes[i].timely.list()) {
				if !yield(item.request) {
					return
				}
			}
		}
	}
}
