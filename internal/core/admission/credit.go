package admission

import (
	"sync/atomic"
	"time"
)

const (
	// maxPendingWork bounds the memory of the unanswered requests of one Credit.
	maxPendingWork = 2 * maxQueuedWork
	// minCredit is a few checkouts, because a leader can have a thousand gateways.
	minCredit Work = 2 << 10
	// minCongestingWork is about 64 checkouts. Fewer do not cause their own timeouts, so refusing them helps nobody.
	minCongestingWork = 4 * minCredit
	// minFloodWork is more than a gateway has pending in a stall at the standard rate.
	minFloodWork = 8 * minWindow
	// maxStalledWork is more than 6,000 checkouts of three lines and their duplicates.
	maxStalledWork = 2 * minFloodWork
	// intakeRatio is the work that a flooded gateway decodes for each answered unit. The leader's queue still grows, and
	// shows the overload within its three intervals.
	intakeRatio = 3
	// maxTimelyLatency leaves room for the latency that another round trip of growth adds.
	maxTimelyLatency = serviceTime * 3 / 2
)

// Credit limits the unanswered work of one gateway. When a leader sheds a request, the limit becomes what that leader has
// accepted, and each answer then raises it. No latency lowers it, because a starved node could meet no target.
type Credit struct {
	pendingWork Work
	// limit applies until limitedUntil.
	limit        Work
	limitedUntil time.Time
	// isLimitedByTimeout means that only answers within maxTimelyLatency raise limit.
	isLimitedByTimeout bool
	// The next request is refused if it arrives before skipUntil.
	skipUntil time.Time
	// intakeWork is what the answers allow beyond minFloodWork.
	intakeWork Work
	// answered has the time constant maxTimelyLatency. So much pending work is answered in time, whatever timed out before it.
	answered recentWork
	// usedWork is maxPendingWork less the work that may still be sent.
	usedWork atomic.Int64
}

// IsExhausted reports whether a request that follows precedingWork must be refused. Any goroutine may call it.
func (c *Credit) IsExhausted(precedingWork Work) bool {
	return Work(c.usedWork.Load())+precedingWork >= maxPendingWork
}

// IsFlooded reports whether a request that follows precedingWork should wait before it is decoded. A node decodes
// many times faster than it commits, and would otherwise starve the requests whose completions show the overload.
func (c *Credit) IsFlooded(precedingWork Work) bool {
	return c.pendingWork+precedingWork >= minFloodWork && precedingWork >= c.intakeWork
}

// ShedRequest is the gateway's verdict on a request.
func (c *Credit) ShedRequest(now time.Time) bool {
	isSkipped := now.Before(c.skipUntil)
	c.skipUntil = time.Time{}
	return isSkipped || c.IsExhausted(0)
}

// Take counts a request that is sent.
func (c *Credit) Take(now time.Time, work Work) {
	c.pendingWork += work
	c.intakeWork = max(c.intakeWork-work, -MaxBatchWork) // Any surplus admits a whole batch.
	c.limit = max(c.limit, c.pendingWork)                // A batch is admitted as a whole.
	c.publishState(now)
}

// Return undoes Take. isAnswered is false for a request that was shed or abandoned.
func (c *Credit) Return(now time.Time, work Work, age time.Duration, isAnswered bool) {
	c.pendingWork -= work
	c.answered.advance(now, maxTimelyLatency)
	if isAnswered {
		c.answered.add(work)
		c.intakeWork = min(c.intakeWork+intakeRatio*work, c.pendingWork+minFloodWork)
	}
	if isAnswered && now.Before(c.limitedUntil) && (!c.isLimitedByTimeout || age < maxTimelyLatency) {
		// As in TCP, the growth per round trip is exponential and then linear. An overloaded leader has to shed it.
		c.limit = min(c.limit+work*min(c.limit/2, minWindow)/c.limit, maxPendingWork)
	}
	c.publishState(now)
}

// Limit follows the Return of a request that a leader has shed.
func (c *Credit) Limit(now time.Time) {
	c.limit, c.limitedUntil, c.isLimitedByTimeout = max(c.pendingWork, minCredit), now.Add(overloadMemory), false
	if c.pendingWork < minCredit { // The limit cannot restrain so small a demand, of which a leader may have a thousand.
		c.skipUntil = now.Add(clientTimeout)
	}
	c.publishState(now)
}

// ObserveTimeout follows the Return of a request whose client gave up after age. Starved leaders shed too late or not at
// all, since their queue is elsewhere. Answers that came too late meanwhile, or a flood, tell that from an outage.
func (c *Credit) ObserveTimeout(now time.Time, age time.Duration, hadLateAnswer bool) {
	if age >= clientTimeout*4/5 && (hadLateAnswer && c.pendingWork >= minCongestingWork || c.pendingWork >= maxStalledWork || now.Before(c.limitedUntil)) {
		c.Limit(now)
		c.isLimitedByTimeout = true
	}
}

func (c *Credit) publishState(now time.Time) {
	usedWork := c.pendingWork
	// Nothing would lift the limit of an idle Credit.
	if c.pendingWork > 0 && now.Before(c.limitedUntil) {
		usedWork += maxPendingWork - min(max(c.limit, c.answered.get()), maxPendingWork)
	}
	c.usedWork.Store(int64(usedWork))
}
