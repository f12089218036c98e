package admission

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	// minWindow is what an idle group starts at once: about 1,000 checkouts. The window doubles with each round trip.
	// It also keeps a starved node busy, whose latency exceeds the service time at any load.
	minWindow Work = 128 << 10
	// minOverloadedWindow restarts a group that has completed nothing.
	minOverloadedWindow = minWindow / 8
	// A request stops counting after one to two rotationIntervals. By then it waits for something other than capacity.
	rotationInterval = ClientTimeout
	// maxSuspendedWork bounds the memory of the requests that wait outside the window.
	maxSuspendedWork = maxQueuedWork / 4
)

// window limits the work in progress to what completed within the last service time. By Little's law, that bounds the
// sum of all queues behind the leader: its own CPU, the log, the network, the followers and the participants.
type window struct {
	// current and previous count the work in progress by the interval of its start.
	current, previous *account
	rotateAt          time.Time
	suspended         account
	// completedWork is counted since the last call of advance.
	completedWork Work
	recent        recentWork
	owners        ownerCounts
	isOverloaded  bool
}

type account struct {
	window *window
	work   Work
}

// Ticket is a started request's share of a window. The zero value has none.
type Ticket struct {
	account *account
	work    Work
	owner   ownerHash
}

// Prefetch is a hint that the Ticket is about to be returned.
func (t Ticket) Prefetch() {
	if t.account != nil {
		cpucache.PrefetchValue(t.account.window.owners.getBucket(t.owner))
	}
}

// Finish returns the Ticket of a request that has been answered.
func (t Ticket) Finish() {
	if t.account != nil {
		t.Cancel()
		t.account.window.completedWork += t.work
	}
}

// Cancel returns the Ticket of a request that needed no work, and so says nothing about the capacity.
func (t Ticket) Cancel() {
	if t.account != nil {
		t.account.work -= t.work
		t.account.window.owners.remove(t.owner)
	}
}

// Suspend makes room for other requests while this one waits for a row or an unavailable group.
func (t *Ticket) Suspend() {
	if t.account == nil || t.account.window.suspended.work >= maxSuspendedWork {
		return
	}
	t.account.work -= t.work
	t.account = &t.account.window.suspended
	t.account.work += t.work
}

// advance returns the work that has completed since its last call.
func (w *window) advance(now time.Time, serviceTime time.Duration) Work {
	if !now.Before(w.rotateAt) {
		w.previous, w.current = w.current, &account{window: w}
		if now.Sub(w.rotateAt) >= rotationInterval {
			w.previous = &account{}
		}
		w.rotateAt, w.suspended.window = now.Add(rotationInterval), w
	}
	completedWork := w.completedWork
	w.recent.advance(now, serviceTime)
	w.recent.add(completedWork)
	w.completedWork = 0
	return completedWork
}

func (w *window) getStartedWork() Work {
	if w.previous == nil {
		return 0
	}
	return w.current.work + w.previous.work
}

func (w *window) hasRoom() bool { return w.getStartedWork() < w.getSize() }

// getSize returns the work that may be in progress. On a starved node minWindow would outlast a client's timeout, so an
// overload lowers it to what completes within overloadFactor service times.
func (w *window) getSize() Work {
	recentWork := w.recent.get()
	if !w.isOverloaded {
		return minWindow + recentWork
	}
	return max(recentWork, min(minWindow, minOverloadedWindow+overloadFactor*recentWork))
}

func (w *window) issueTicket(work Work, owner ownerHash) Ticket {
	w.current.work += work
	return Ticket{w.current, work, owner}
}
