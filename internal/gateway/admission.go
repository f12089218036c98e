package gateway

import "time"

const (
	// minQueueDelay is the latency below which a group never counts as overloaded.
	minQueueDelay = 80 * time.Millisecond
	// slowWindowLimit is the number of slow windows in a row that starts shedding. The backlog of a failover drains sooner.
	slowWindowLimit = 3
	minPendingLimit = 32
)

// admission bounds the queueing delay at one group. Pending calls alone do not show overload: they also build up
// during a failover, and those must wait. A standing queue does: even the fastest new write is slow, window after window.
// The limit is then what the group completed in the last window, which by Little's law makes a call wait about one window.
type admission struct {
	windowEnd time.Time
	// bestLatency is the group's latency without a queue; distant zones or slow disks lengthen the window.
	bestLatency, windowLatency time.Duration
	completedCount             int
	slowWindowCount            int
	hasShed                    bool
	// pendingLimit is 0 unless the group is overloaded.
	pendingLimit int
}

func (a *admission) isFull(pendingCount int) bool {
	return a.pendingLimit > 0 && pendingCount >= a.pendingLimit
}

// observeCompletion counts an answered call. Only a new write passes through every queue, so only its latency is used.
func (a *admission) observeCompletion(latency time.Duration, isNewWrite bool) {
	if a.completedCount++; isNewWrite && (a.windowLatency == 0 || latency < a.windowLatency) {
		a.windowLatency = max(latency, 1)
	}
}

func (a *admission) advanceWindow(now time.Time, pendingCount int) {
	if now.Before(a.windowEnd) {
		return
	}
	if a.windowLatency > 0 && (a.bestLatency == 0 || a.windowLatency < a.bestLatency) {
		a.bestLatency = a.windowLatency
	}
	window := max(minQueueDelay, 3*a.bestLatency)
	switch {
	case a.windowLatency > window:
		a.slowWindowCount++
	case a.windowLatency > 0 || pendingCount == 0:
		a.slowWindowCount = 0
	}
	switch isOverloaded := a.slowWindowCount >= slowWindowLimit || (a.pendingLimit > 0 && (a.hasShed || a.isFull(pendingCount))); {
	case !isOverloaded:
		a.pendingLimit = 0
	case a.completedCount > 0:
		// Averaging keeps one stall from starving the group afterwards.
		a.pendingLimit = max(minPendingLimit, a.completedCount, (a.pendingLimit+a.completedCount)/2)
	}
	a.windowEnd, a.windowLatency, a.completedCount, a.hasShed = now.Add(window), 0, 0, false
}
