package admission

import (
	"math"
	"time"
)

const (
	// overloadIntervalCount is one more than the intervals that a stall can spoil: the one that it ends and the next.
	overloadIntervalCount = 3
	// overloadMemory is how long limits stay in force after the last shed request. It exceeds the time in which the
	// gateways' credits grow back to the leader's limit.
	overloadMemory = 2 * time.Second

	unlimited Work = math.MaxInt
)

// overloadDetector tells the two causes of a queue apart. After a failover the queue shrinks, and its requests must wait.
// Under overload it grows although work completes, and the excess must be shed. An interval ends only with a completion,
// so a stall of any length is a single interval.
type overloadDetector struct {
	intervalStart              time.Time
	arrivedWork, completedWork Work
	// growingCount counts the consecutive intervals in which a long queue did not shrink.
	growingCount int
	// maxWork is the queue that the group can complete within one interval. It applies until overloadedUntil.
	maxWork         Work
	overloadedUntil time.Time
}

func (d *overloadDetector) admit(now time.Time, work, queuedWork Work) bool {
	d.arrivedWork += work
	if queuedWork < d.maxWork || !now.Before(d.overloadedUntil) {
		return true
	}
	d.overloadedUntil = now.Add(overloadMemory)
	return false
}

// observe counts completed work. It returns the size to which the queue must be cut.
func (d *overloadDetector) observe(now time.Time, interval time.Duration, completedWork, queuedWork Work) Work {
	d.completedWork += completedWork
	elapsed := now.Sub(d.intervalStart)
	if completedWork == 0 || elapsed < interval {
		return unlimited
	}
	d.maxWork = minWindow + Work(float64(d.completedWork)*float64(interval)/float64(elapsed))
	if queuedWork > d.maxWork && d.arrivedWork >= d.completedWork {
		d.growingCount++
	} else {
		d.growingCount = 0
	}
	d.intervalStart, d.arrivedWork, d.completedWork = now, 0, 0
	if d.growingCount < overloadIntervalCount {
		return unlimited
	}
	d.overloadedUntil, d.growingCount = now.Add(overloadMemory), 0
	return d.maxWork
}
