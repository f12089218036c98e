package gateway

import (
	"math"
	"time"
)

// Two limits bound the calls that wait for one group. A fixed limit cannot serve: a failover needs room for hundreds of
// milliseconds of the fastest cluster's traffic, which is minutes of work for the slowest (journal/overload.md).

const (
	// baseBudget is the number of pending calls that a group may have without any history.
	baseBudget = 128
	// budgetHorizon is the amount of recent throughput that may be pending.
	budgetHorizon = 300 * time.Millisecond
	// stallTimeout is the time without a completion from which a group counts as failing over.
	stallTimeout = 40 * time.Millisecond
	// retryFactor allows for the retries that clients add during a stall.
	retryFactor = 4
	// overloadMemory is the time after shedding in which a stall counts as an effect of the load, and adds no room.
	overloadMemory = time.Second

	// minQueueDelay is the latency below which a group never counts as having a standing queue.
	minQueueDelay = 80 * time.Millisecond
	// slowWindowLimit is the number of slow windows in a row that starts shedding. The backlog of a failover drains sooner.
	slowWindowLimit = 3
	minPendingLimit = 32
)

// admission decides which calls to one group are shed.
type admission struct {
	pendingCount, pendingWriteCount int
	budget                          throughputBudget
	queue                           standingQueue
}

func (a *admission) isFull() bool {
	return a.pendingCount >= baseBudget+int(a.budget.recentCount+a.budget.stallCount) || a.queue.isFull(a.pendingCount)
}

func (a *admission) recordShedding(now time.Time) { a.budget.shedAt, a.queue.hasShed = now, true }

// expectTraffic makes room for a group's traffic and for its backlog from a failover.
func (a *admission) expectTraffic(now time.Time, callsPerSecond float64) {
	a.advance(now)
	a.budget.stallCount = max(a.budget.stallCount, 2*callsPerSecond*budgetHorizon.Seconds())
}

func (a *admission) advance(now time.Time) {
	a.budget.advance(now, a.pendingCount)
	a.queue.advance(now, a.pendingCount)
}

// observeAnswer counts an answered call. Only a new write passes through every queue, so only it proves progress while writes wait.
func (a *admission) observeAnswer(now time.Time, latency time.Duration, isNewWrite bool) {
	if a.budget.recentCount++; isNewWrite || a.pendingWriteCount == 0 {
		a.budget.recordProgress(now)
	}
	if a.queue.completedCount++; isNewWrite && (a.queue.windowLatency == 0 || latency < a.queue.windowLatency) {
		a.queue.windowLatency = max(latency, 1)
	}
}

// throughputBudget stops a sudden overload before it has built a long queue. It doubles with each round trip while
// the group keeps up, and during a stall it grows in proportion to the earlier rate, so that normal traffic can wait.
type throughputBudget struct {
	// recentCount is the completions and stallCount the allowance for a stall; both decay over budgetHorizon.
	recentCount, stallCount float64
	updatedAt, shedAt       time.Time
	// countAtProgress is recentCount as of progressAt.
	progressAt      time.Time
	countAtProgress float64
}

func (b *throughputBudget) recordProgress(now time.Time) {
	b.progressAt, b.countAtProgress = now, b.recentCount
}

func (b *throughputBudget) advance(now time.Time, pendingCount int) {
	if elapsed := now.Sub(b.updatedAt); elapsed >= time.Millisecond {
		decay := math.Exp(-elapsed.Seconds() / budgetHorizon.Seconds())
		b.updatedAt, b.recentCount, b.stallCount = now, b.recentCount*decay, b.stallCount*decay
	}
	if pendingCount == 0 {
		b.recordProgress(now)
	} else if stall := now.Sub(b.progressAt); stall >= stallTimeout && now.Sub(b.shedAt) >= overloadMemory {
		b.stallCount = max(b.stallCount, retryFactor*b.countAtProgress*stall.Seconds()/budgetHorizon.Seconds())
	}
}

// standingQueue shortens the queue of a lasting overload, in which even the fastest new write is slow, window after window.
// The limit is then what the group completed in the last window, which by Little's law makes a call wait about one window.
type standingQueue struct {
	minDelay  time.Duration
	windowEnd time.Time
	// bestLatency is the group's latency without a queue; distant zones or slow disks lengthen the window.
	bestLatency, windowLatency time.Duration
	completedCount             int
	slowWindowCount            int
	hasShed                    bool
	// pendingLimit is 0 unless the group is overloaded.
	pendingLimit int
}

func (q *standingQueue) isFull(pendingCount int) bool {
	return q.pendingLimit > 0 && pendingCount >= q.pendingLimit
}

func (q *standingQueue) advance(now time.Time, pendingCount int) {
	if now.Before(q.windowEnd) {
		return
	}
	if q.windowLatency > 0 && (q.bestLatency == 0 || q.windowLatency < q.bestLatency) {
		q.bestLatency = q.windowLatency
	}
	window := max(q.minDelay, 3*q.bestLatency)
	switch {
	case q.windowLatency > window:
		q.slowWindowCount++
	case q.windowLatency > 0 || pendingCount == 0:
		q.slowWindowCount = 0
	}
	switch isOverloaded := q.slowWindowCount >= slowWindowLimit || (q.pendingLimit > 0 && (q.hasShed || q.isFull(pendingCount))); {
	case !isOverloaded:
		q.pendingLimit = 0
	case q.completedCount > 0:
		// Averaging keeps one stall from starving the group afterwards.
		q.pendingLimit = max(minPendingLimit, q.completedCount, (q.pendingLimit+q.completedCount)/2)
	}
	q.windowEnd, q.windowLatency, q.completedCount, q.hasShed = now.Add(window), 0, 0, false
}
