package admission

import (
	"sync/atomic"
	"time"
)

const (
	// maxPendingWork bounds the memory of the unanswered requests of one Credit.
	maxPendingWork Work = 32 << 20
	// creditTime is between a leader's service time and the latency at which it sheds, so that its queue is neither
	// empty nor full.
	creditTime = 150 * time.Millisecond
	// minCredit is a few checkouts, because a leader can have a thousand gateways.
	minCredit Work = 2 << 10
)

// Credit limits the unanswered work of one gateway. It is unlimited until a leader sheds a request. It then allows what
// was answered within the last creditTime, for as long as the demand exceeds that.
type Credit struct {
	pendingWork Work
	answered    recentWork
	// limitedUntil is zero while only maxPendingWork applies. Since it was set, exhaustionCount requests that were at
	// least creditTime apart have used the last of the credit.
	limitedUntil, exhaustedAt time.Time
	exhaustionCount           int
	isExhausted               atomic.Bool
}

// IsExhausted reports whether new requests must be refused. Any goroutine may call it.
func (c *Credit) IsExhausted() bool { return c.isExhausted.Load() }

// Take counts a request that is sent.
func (c *Credit) Take(now time.Time, work Work) {
	c.advance(now)
	c.pendingWork += work
	c.publishState()
	if c.IsExhausted() && now.Sub(c.exhaustedAt) >= creditTime {
		c.exhaustedAt = now
		c.exhaustionCount++
	}
}

// Return undoes Take. isAnswered is false for a request that was shed or abandoned.
func (c *Credit) Return(now time.Time, work Work, isAnswered bool) {
	c.advance(now)
	c.pendingWork -= work
	if isAnswered {
		c.answered.add(work)
	}
	c.publishState()
}

// Limit follows a request that a leader has shed.
func (c *Credit) Limit(now time.Time) {
	c.limitedUntil, c.exhaustionCount = now.Add(overloadMemory), 0
}

func (c *Credit) advance(now time.Time) {
	c.answered.advance(now, creditTime)
	switch {
	case c.limitedUntil.IsZero() || now.Before(c.limitedUntil):
	case c.exhaustionCount >= int(overloadMemory/creditTime/2):
		c.Limit(now)
	default:
		c.limitedUntil = time.Time{}
	}
}

func (c *Credit) publishState() {
	isExhausted := c.pendingWork >= maxPendingWork || !c.limitedUntil.IsZero() && c.pendingWork > minCredit+c.answered.get()
	if isExhausted != c.isExhausted.Load() {
		c.isExhausted.Store(isExhausted)
	}
}
