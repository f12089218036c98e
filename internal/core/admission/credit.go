package admission

import (
	"sync/atomic"
	"time"
)

// maxPendingWork bounds the memory of the unanswered requests of one priority at one node.
const maxPendingWork Work = 32 << 20

// Credit limits the unanswered work of one gateway. It is unlimited until a leader sheds a request, which shows that
// the work that remains is this gateway's share. It then starts below that share and grows back, so the leader sheds little.
type Credit struct {
	pendingWork, limit Work
	// limitedUntil is zero while only maxPendingWork applies.
	limitedUntil time.Time
	isExhausted  atomic.Bool
}

// IsExhausted reports whether new requests must be refused. Any goroutine may call it.
func (c *Credit) IsExhausted() bool { return c.isExhausted.Load() }

// Take counts a request that is sent.
func (c *Credit) Take(work Work) {
	c.pendingWork += work
	c.publishState()
}

// Return undoes Take.
func (c *Credit) Return(work Work) {
	c.pendingWork -= work
	c.limit += work / 8
	c.publishState()
}

// Reduce follows the Return of a request that a leader has shed.
func (c *Credit) Reduce(now time.Time) {
	c.limit, c.limitedUntil = c.pendingWork*3/4, now.Add(overloadMemory)
	c.publishState()
}

// Advance ends a limit that no leader has confirmed lately.
func (c *Credit) Advance(now time.Time) {
	if !c.limitedUntil.IsZero() && now.After(c.limitedUntil) {
		c.limitedUntil = time.Time{}
		c.publishState()
	}
}

func (c *Credit) publishState() {
	isExhausted := c.pendingWork >= maxPendingWork || c.pendingWork > c.limit && !c.limitedUntil.IsZero()
	if isExhausted != c.isExhausted.Load() {
		c.isExhausted.Store(isExhausted)
	}
}
