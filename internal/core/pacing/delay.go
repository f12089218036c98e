package pacing

import (
	"sync/atomic"
	"time"
)

const (
	// lateDelay exceeds the resolution of Go's timers in an idle process.
	lateDelay = 1500 * time.Microsecond
	// The interval settles where one timer in five is late.
	intervalIncrease, intervalDecrease = 600 * time.Microsecond, 150 * time.Microsecond
	maxInterval                        = 20 * time.Millisecond
)

// DelayPacer lengthens an interval while a periodic timer fires late. The node then waits for CPU, even at a low rate
// of requests, and fewer batches lower the latency (journal/overload.md).
type DelayPacer struct{ interval atomic.Int64 }

// Observe takes the delay of one expiry. One goroutine calls it.
func (p *DelayPacer) Observe(delay time.Duration) {
	change := -intervalDecrease
	if delay > lateDelay {
		change = intervalIncrease
	}
	p.interval.Store(int64(min(max(time.Duration(p.interval.Load())+change, 0), maxInterval)))
}

// GetInterval returns the least time to leave between two batches. Any goroutine may call it.
func (p *DelayPacer) GetInterval() time.Duration {
	// A single late timer changes nothing.
	return max(time.Duration(p.interval.Load())-2*intervalIncrease, 0)
}

// GetEntryInterval returns the least time between two log entries. Their messages and syncs are most of a node's fixed
// cost, so it grows to twice GetInterval in the upper half of its range.
func (p *DelayPacer) GetEntryInterval() time.Duration {
	interval := p.GetInterval()
	return interval + 2*max(interval-maxInterval/2, 0)
}
