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
	// A request stops counting once it is older than rotationInterval and a later one has completed. It then waits for
	// something other than capacity.
	rotationInterval = ClientTimeout
	// probeWork may exceed a full window in each rotationInterval without a completion, so that a later request can complete.
	probeWork = minCredit
	// Hidden work enlarges a window by 1/hiddenWorkDivisor of what other work does, so it has that share of the service time.
	hiddenWorkDivisor = 10
	// hiddenWorkSampleCount is the time constant, in requests, of the estimate of hidden work.
	hiddenWorkSampleCount = 8
	// maxSuspendedWork bounds the memory of the requests that wait outside the window.
	maxSuspendedWork = maxQueuedWork / 4
	// maxSuspendedReadWork covers the most reads that a participant lets wait for rows.
	maxSuspendedReadWork = 2 * maxQueuedWork
)

// window limits the work in progress to what completed within the last service time. By Little's law, that bounds the
// sum of all queues behind the leader: its own CPU, the log, the network, the followers and the participants.
type window struct {
	// current and previous count the work in progress by the interval of its start.
	current, previous *account
	rotateAt          time.Time
	// isRotationDue means that previous waits for a completion in current. remainingProbeWork may start meanwhile.
	isRotationDue      bool
	remainingProbeWork Work
	suspended          account
	// completedWork and completedHiddenWork are counted since the last call of advance.
	completedWork, completedHiddenWork Work
	// meanHiddenWork is that of the latest requests.
	meanHiddenWork         Work
	recent                 recentWork
	latency                latencyMeter
	feed                   feedMeter
	owners                 ownerCounts
	isOverloaded, hasReads bool
}

type account struct {
	window        *window
	work          Work
	hasCompletion bool
}

// Ticket is a started request's share of a window. The zero value has none.
type Ticket struct {
	account *account
	// work is what the request's bytes show. hiddenWork is that of the rows that it reads or acts on.
	work, hiddenWork int32
	owner            ownerHash
	// startedAt is a latencyMeter.clock.
	startedAt uint16
	// isEstimate means that those rows are not known yet.
	isEstimate bool
	isFeedPage bool
}

func (t Ticket) getTotalWork() Work { return Work(t.work + t.hiddenWork) }

// Prefetch is a hint that the Ticket is about to be returned.
func (t Ticket) Prefetch() {
	if t.account != nil {
		cpucache.PrefetchValue(t.account.window.owners.getBucket(t.owner))
	}
}

// SetHiddenWork replaces the estimate, once the request's rows are known.
func (t *Ticket) SetHiddenWork(work Work) {
	if !t.isEstimate {
		return
	}
	w := t.account.window
	w.meanHiddenWork += (work - w.meanHiddenWork) / hiddenWorkSampleCount
	t.account.work += work - Work(t.hiddenWork)
	t.hiddenWork, t.isEstimate = int32(work), false
}

// Finish returns the Ticket of a request that has been answered with a body of responseSize bytes.
func (t Ticket) Finish(responseSize int) {
	if t.account == nil {
		return
	}
	if t.isEstimate {
		t.SetHiddenWork(min(max(Work(responseSize)-Work(t.work), 0), maxStepWork))
	}
	if t.isFeedPage {
		t.account.window.feed.addPage(Work(t.work), responseSize)
	}
	t.Cancel()
	t.account.hasCompletion = true
	if w := t.account.window; t.account != &w.suspended {
		w.latency.addRequest(t.startedAt)
	}
	t.account.window.completedWork += Work(t.work)
	t.account.window.completedHiddenWork += Work(t.hiddenWork)
}

// Cancel returns the Ticket of a request that needed no work, and so says nothing about the capacity.
func (t Ticket) Cancel() {
	if t.account != nil {
		t.account.work -= t.getTotalWork()
		t.account.window.owners.remove(t.owner)
	}
}

// Suspend makes room for other requests while this one waits for a row or an unavailable group. It returns false if too
// many wait already, and the request then keeps its share of the window.
func (t *Ticket) Suspend() bool {
	if t.account == nil || t.account == &t.account.window.suspended {
		return true
	}
	if w := t.account.window; w.suspended.work >= maxSuspendedReadWork || !w.hasReads && w.suspended.work >= maxSuspendedWork {
		return false
	}
	t.account.work -= t.getTotalWork()
	t.account = &t.account.window.suspended
	t.account.work += t.getTotalWork()
	return true
}

// advance returns the work, without the hidden work, that has completed since its last call.
func (w *window) advance(now time.Time, serviceTime time.Duration) Work {
	w.rotate(now)
	w.latency.advance(now)
	completedWork := w.completedWork
	w.recent.advance(now, serviceTime)
	w.recent.add(completedWork + w.completedHiddenWork/hiddenWorkDivisor)
	w.completedWork, w.completedHiddenWork = 0, 0
	return completedWork
}

func (w *window) rotate(now time.Time) {
	if w.current == nil {
		w.current, w.previous, w.suspended.window = &account{window: w}, &account{}, w
	}
	if !now.Before(w.rotateAt) {
		w.rotateAt, w.isRotationDue, w.remainingProbeWork = now.Add(rotationInterval), true, probeWork
	}
	if w.isRotationDue && (w.previous.work == 0 || w.current.hasCompletion) {
		w.previous, w.current = w.current, &account{window: w}
		w.rotateAt, w.isRotationDue, w.remainingProbeWork = now.Add(rotationInterval), false, 0
	}
}

func (w *window) getStartedWork() Work {
	if w.previous == nil {
		return 0
	}
	return w.current.work + w.previous.work
}

func (w *window) hasRoom(size Work) bool {
	return w.getStartedWork() < size || w.remainingProbeWork > 0
}

// getSize returns the work that may be in progress. On a starved node minWindow would outlast a client's timeout, so an
// overload lowers the size to what completes within overloadFactor service times.
func (w *window) getSize() Work {
	recentWork, extraWork := w.recent.get(), minWindow
	if w.isOverloaded {
		extraWork = min(extraWork, minOverloadedWindow+(overloadFactor-1)*recentWork)
	}
	return recentWork + extraWork
}

func (w *window) issueTicket(t Ticket) Ticket {
	t.account, t.startedAt = w.current, w.latency.clock
	w.current.work += t.getTotalWork()
	w.remainingProbeWork -= t.getTotalWork()
	return t
}

// Budget counts the work in progress that a leader starts itself, by the rules of a Queue's windows.
type Budget struct{ window window }

// HasRoom reports whether less than size is in progress. That can change with any Ticket, and at GetWakeTime.
func (b *Budget) HasRoom(now time.Time, size Work) bool {
	b.window.rotate(now)
	return b.window.hasRoom(size)
}

// GetStartedWork returns the work in progress.
func (b *Budget) GetStartedWork() Work { return b.window.getStartedWork() }

// GetWakeTime follows HasRoom.
func (b *Budget) GetWakeTime() time.Time { return b.window.rotateAt }

// IssueTicket needs no room.
func (b *Budget) IssueTicket(now time.Time, work Work) Ticket {
	b.window.rotate(now)
	return b.window.issueTicket(Ticket{work: int32(work)})
}
