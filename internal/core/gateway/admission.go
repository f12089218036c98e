package gateway

import (
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// A group may have as many pending calls as it recently completed within a horizon, which by Little's law bounds their
// wait. A fixed limit cannot serve: a failover needs room for hundreds of milliseconds of the fastest cluster's traffic,
// which is minutes of work for the slowest (journal/overload.md).
const (
	// baseCountPerCore is the number of pending calls that a group may have without any history.
	baseCountPerCore = 128
	// normalHorizon is also the time constant of the history.
	normalHorizon = 300 * time.Millisecond
	// For overloadMemory after shedding, a stall counts as an effect of the load and adds no room, and the tighter
	// overloadBaseCount and overloadHorizon apply.
	overloadMemory    = time.Second
	overloadBaseCount = 16
	overloadHorizon   = 150 * time.Millisecond
	// groupShare is the part of a group's own throughput for which each member has room without any history.
	groupShare = 1.0 / 3
	// stallTimeout is the time without a completion from which a group counts as failing over.
	stallTimeout = 40 * time.Millisecond
	// failoverDuration is the time after a change of leader in which any member may get all of the group's traffic.
	failoverDuration = time.Second
	// retryFactor allows for the retries that clients add during a stall.
	retryFactor = 4
	// pauseFactor and maxPause turn the excess latency of a gateway's only batch into the pause before its next.
	pauseFactor = 2
	maxPause    = 500 * time.Millisecond
)

// admission decides which calls to one group are shed.
type admission struct {
	baseCount                       int
	pendingCount, pendingWriteCount int
	// recentCount is the completions and stallCount the allowance for a stall; both decay over normalHorizon.
	recentCount, stallCount float64
	// groupCount is what the whole group completes in normalHorizon, if this node is a member.
	groupCount float64
	// countAtProgress is recentCount as of progressAt.
	countAtProgress                           float64
	progressAt, updatedAt, shedAt, failoverAt time.Time
	// bestLatency is that of a write without a queue; distant zones or slow disks lengthen the horizon.
	bestLatency, lastLatency time.Duration
	pausedUntil              time.Time
}

func (a *admission) isOverloaded(now time.Time) bool { return now.Sub(a.shedAt) < overloadMemory }

func (a *admission) getHorizon(now time.Time) time.Duration {
	if a.isOverloaded(now) {
		return max(overloadHorizon, 3*a.bestLatency)
	}
	return max(normalHorizon, 3*a.bestLatency)
}

// isFull needs a recent call of advance.
func (a *admission) isFull(now time.Time) bool {
	baseCount := max(a.baseCount, int(a.groupCount*groupShare))
	if a.isOverloaded(now) {
		baseCount = overloadBaseCount
	}
	return a.pendingCount >= baseCount+int(a.stallCount+a.recentCount*a.getHorizon(now).Seconds()/normalHorizon.Seconds()) || now.Before(a.pausedUntil)
}

func (a *admission) expectTraffic(now time.Time, traffic message.TrafficExpected) {
	if a.groupCount = traffic.CallsPerSecond * normalHorizon.Seconds(); traffic.IsFailover {
		a.advance(now)
		a.stallCount, a.failoverAt = max(a.stallCount, 2*a.groupCount), now
	}
}

func (a *admission) recordProgress(now time.Time) {
	a.progressAt, a.countAtProgress = now, a.recentCount
}

// advance decays the history. During a stall it adds room in proportion to the earlier rate, so that normal traffic can wait.
// A stall that follows slow writes is an effect of the load.
func (a *admission) advance(now time.Time) {
	if elapsed := now.Sub(a.updatedAt); elapsed >= time.Millisecond {
		decay := math.Exp(-elapsed.Seconds() / normalHorizon.Seconds())
		a.updatedAt, a.recentCount, a.stallCount = now, a.recentCount*decay, a.stallCount*decay
	}
	if a.pendingCount == 0 {
		a.recordProgress(now)
	} else if stall := now.Sub(a.progressAt); stall >= stallTimeout && !a.isOverloaded(now) && a.lastLatency < a.getHorizon(now)/2 {
		count := a.countAtProgress
		// Clients also come to a follower when the leader is overloaded, which is no reason for more room.
		if now.Sub(a.failoverAt) < failoverDuration {
			count = max(count, a.groupCount)
		}
		a.stallCount = max(a.stallCount, retryFactor*count*stall.Seconds()/normalHorizon.Seconds())
	}
}

// observeAnswer counts an answered call that is still in pendingCount. Only a new write passes through every queue,
// so only it proves progress while writes wait.
func (a *admission) observeAnswer(now time.Time, latency time.Duration, isNewWrite bool) {
	if a.recentCount++; isNewWrite || a.pendingWriteCount == 0 {
		a.recordProgress(now)
	}
	if !isNewWrite {
		return
	}
	if a.lastLatency = latency; a.bestLatency == 0 || latency < a.bestLatency {
		a.bestLatency = max(latency, 1)
	}
	// A batch is admitted whole, so one from each gateway can already be too many.
	if excess := latency - a.getHorizon(now); excess > 0 && a.pendingWriteCount == 1 && a.isOverloaded(now) {
		a.pausedUntil = now.Add(min(pauseFactor*excess, maxPause))
	}
}
