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
	// minFloodWork is more than a gateway has pending in a stall at the standard rate.
	minFloodWork = 8 * minWindow
	// intakeRatio is the work that a flooded gateway decodes for each answered unit. The leader's queue still grows, and
	// shows the overload within its three intervals.
	intakeRatio = 3
	// targetLatency is the work that an overloaded leader keeps. Less would shorten its rounds, whose fixed costs then lower its capacity.
	targetLatency = serviceTime * 3 / 2
	smallLimit    = minWindow * 3 / 2
	// A request has waited for a row if one that started minRowWait later has been answered. Paths and groups differ by less.
	minRowWait = 2 * targetLatency
	// In one round trip, answers can halve the limit or double it.
	minGain, maxGain = -0.5, 1
	// maxRefusedGain applies for refusalMemory after a leader's 429. Each 429 has the gain -1, so this is also the number of
	// requests that are decoded and forwarded in vain for each answered one.
	maxRefusedGain = 1.0 / 32
	refusalMemory  = overloadFactor * serviceTime
)

// Credit limits the unanswered work of one gateway. An overload elsewhere turns the limit on. It then follows the latency of
// the answers, as the window of FAST TCP does, until the demand has stayed below it for overloadMemory.
//
// Latency alone never turns it on, because a stall, a distant leader and a contended row have that too. Nor does a request
// that has waited for a row change it, since a lower limit would only leave the leader idle.
type Credit struct {
	// HasBatches lowers the target to serviceTime, because a batch is answered only with its slowest item.
	HasBatches bool

	pendingWork Work
	// limit is 0, or applies from limitedAt until limitedUntil. Earlier requests do not change it.
	limit                   Work
	limitedAt, limitedUntil time.Time
	// isBinding means that pendingWork has reached limit since the last renewal of limitedUntil.
	isBinding bool
	// isIneffective means that the last answer under the limit was too late for a storefront. Such a limit is not renewed.
	isIneffective bool
	// The next request is refused if it arrives before skipUntil.
	skipUntil time.Time
	// refusedAt is the time of a leader's last 429, and lastAnsweredStart the latest start of an answered request.
	refusedAt, lastAnsweredStart time.Time
	// intakeWork is what the answers allow beyond minFloodWork.
	intakeWork Work
	// answered has the time constant serviceTime, and is the first limit. A stall empties it, but not longAnswered.
	answered, longAnswered recentWork
	// usedWork is maxPendingWork less the work that may still be sent.
	usedWork atomic.Int64
}

// IsExhausted reports whether a request that follows precedingWork must be refused. Any goroutine may call it.
func (c *Credit) IsExhausted(precedingWork Work) bool {
	return Work(c.usedWork.Load())+precedingWork >= maxPendingWork
}

// IsFlooded reports whether a request that follows precedingWork should wait before it is decoded. A node decodes
// many times faster than it commits, and would otherwise starve the requests whose completions show the overload.
func (c *Credit) IsFlooded(precedingWork Work) bool { return c.IsFloodedWithout(0, precedingWork) }

// IsFloodedWithout is IsFlooded if excludedWork, a part of the pending work, does not wait for capacity.
func (c *Credit) IsFloodedWithout(excludedWork, precedingWork Work) bool {
	return c.pendingWork-excludedWork+precedingWork >= minFloodWork && precedingWork >= c.intakeWork
}

// GetPendingWork returns the work that has been taken and not returned.
func (c *Credit) GetPendingWork() Work { return c.pendingWork }

// ShedRequest is the gateway's verdict on a request.
func (c *Credit) ShedRequest(now time.Time) bool {
	isSkipped := now.Before(c.skipUntil)
	c.skipUntil = time.Time{}
	return isSkipped || c.IsExhausted(0)
}

// Take counts a request that is sent.
func (c *Credit) Take(work Work) {
	c.pendingWork += work
	c.intakeWork = max(c.intakeWork-work, -MaxBatchWork) // Any surplus admits a whole batch.
	c.isBinding = c.isBinding || c.pendingWork >= c.limit
	c.publishState()
}

// Return undoes Take. isAnswered is false for a request that was shed or abandoned.
func (c *Credit) Return(now time.Time, work Work, age time.Duration, isAnswered bool) {
	c.pendingWork -= work
	if isAnswered {
		c.advanceAnswered(now)
		c.answered.add(work)
		c.longAnswered.add(work)
		c.intakeWork = min(c.intakeWork+intakeRatio*work, c.pendingWork+minFloodWork)
	}
	if c.isFeedback(now, age) {
		c.adjustLimit(now, work, age, isAnswered)
	}
	if c.isBinding && !c.isIneffective && c.limit > 0 {
		c.limitedUntil, c.isBinding = now.Add(overloadMemory), false
	}
	c.publishState()
}

func (c *Credit) advanceAnswered(now time.Time) {
	c.answered.advance(now, serviceTime)
	c.longAnswered.advance(now, demandTimeConstant)
}

// getUsualWork returns what was answered per serviceTime during the last demandTimeConstant.
func (c *Credit) getUsualWork(now time.Time) Work {
	c.advanceAnswered(now)
	return c.longAnswered.get() / Work(demandTimeConstant/serviceTime)
}

// isFeedback reports whether a request of that age was sent under the current limit.
func (c *Credit) isFeedback(now time.Time, age time.Duration) bool {
	return c.limit > 0 && age <= now.Sub(c.limitedAt)
}

func (c *Credit) adjustLimit(now time.Time, work Work, age time.Duration, isAnswered bool) {
	latestAge, gain := now.Sub(c.lastAnsweredStart), -1.0
	if age-minRowWait > latestAge {
		return
	}
	if isAnswered {
		c.lastAnsweredStart, c.isIneffective = now.Add(-min(age, latestAge)), age >= ClientTimeout
		gain = c.getAnswerGain(now, age)
	}
	if gain < 0 || 2*(c.pendingWork+work) >= c.limit { // A limit that is not used must not grow.
		// After a mass drop, the requests that wait for rows would otherwise fill the rest of the limit.
		c.limit = min(max(c.limit+Work(gain*float64(work)), minCredit, min(c.limit, c.getUsualWork(now)/2)), maxPendingWork)
	}
}

func (c *Credit) getAnswerGain(now time.Time, latency time.Duration) float64 {
	minTarget := targetLatency
	if c.HasBatches {
		minTarget = serviceTime
	}
	// A small limit tolerates up to twice targetLatency, since a starved node is slow at any load.
	target := max(float64(minTarget), float64(targetLatency)*min(float64(smallLimit)/float64(c.limit), 2))
	gain := max(target/float64(latency+1)-1, minGain)
	if now.Sub(c.refusedAt) < refusalMemory {
		return min(gain, maxRefusedGain+float64(minCredit)/float64(c.limit)) // The additive part equalizes the gateways' shares.
	}
	return min(gain, maxGain)
}

// Limit turns the limit on, or renews it. If it is new, the caller calls ExpireLimit until that returns zero.
// isRefusal means that a leader has shed a request, and so has room for the pending ones.
func (c *Credit) Limit(now time.Time, isRefusal bool) (isNew bool) {
	if isNew = c.limit == 0; isNew {
		usualWork := c.getUsualWork(now)
		c.limit, c.limitedAt, c.isIneffective = max(c.answered.get(), usualWork, minCredit), now, false
		if isRefusal {
			c.limit = max(c.limit, min(c.pendingWork, minWindow))
		}
	}
	if isRefusal {
		c.refusedAt = now
	}
	if isRefusal && c.pendingWork < minCredit { // The limit cannot restrain so small a demand, of which a leader may have a thousand.
		c.skipUntil = now.Add(ClientTimeout)
	}
	c.limitedUntil = now.Add(overloadMemory)
	c.publishState()
	return isNew
}

// ExpireLimit returns the end of the limit, or the zero time once it has ended.
func (c *Credit) ExpireLimit(now time.Time) time.Time {
	if !now.Before(c.limitedUntil) {
		c.limit, c.limitedUntil = 0, time.Time{}
		c.publishState()
	}
	return c.limitedUntil
}

func (c *Credit) publishState() {
	usedWork := c.pendingWork
	if c.limit > 0 {
		usedWork += maxPendingWork - c.limit
	}
	c.usedWork.Store(int64(usedWork))
}
