package admission

import "time"

const (
	// overloadIntervalCount is one more than the intervals that a stall can spoil: the one that it ends and the next.
	overloadIntervalCount = 3
	// An overload begins with a queue of overloadFactor times the wait that is then kept.
	overloadFactor = 3
	// It ends after idleFactor times that wait without a queue. A shorter gap can be that of a gateway whose Credit has just fallen.
	idleFactor = 2
	// overloadMemory is the longest that limits stay in force after the last shed request. It exceeds a client's wait for its retry.
	overloadMemory = 2 * time.Second
	// demandTimeConstant is long enough for the arrivals that a stall has delayed to cancel their earlier absence.
	demandTimeConstant = 2 * ClientTimeout
	// minSurgePercent of the usual demand takes a threefold overload as long as overloadIntervalCount intervals.
	minSurgePercent = 125
	// maxReboundDuration is how long a queue can still reach new peaks because of a short stall.
	maxReboundDuration = ClientTimeout * 3 / 2
	// On starved nodes the window alone holds more than a client's timeout of work, and a queue would form too late. So
	// steepIntervalCount intervals suffice if the arrivals are minSteepPercent of the completions, and started work counts too.
	steepIntervalCount, minSteepPercent = 2, 125
	// Beyond maxSteepDemand per demandTimeConstant, minWindow is under half of that timeout.
	maxSteepDemand = 4 * minWindow
	// maxDrainDuration is a gateway's timeout, after which the rest of a stall's backlog gets 503.
	maxDrainDuration = 5 * time.Second
)

// overloadDetector tells the two causes of a queue apart. After a failover the queue shrinks, and its requests must wait.
// Under overload it grows although work completes, and the excess must be shed. An interval ends only with a completion,
// so a stall of any length is a single interval.
//
// Near capacity the queue also grows after a stall, while the node reads its sockets and its window reopens. So the demand
// must have risen too (journal/bugs/overload/stall-at-peak-became-overload.md), unless the growth outlasts
// maxReboundDuration, as it does when the capacity has fallen.
type overloadDetector struct {
	intervalStart              time.Time
	arrivedWork, completedWork Work
	// usualDemand is the value of demand when the queue was last short.
	demand      recentWork
	usualDemand Work
	// growingCount counts the consecutive intervals in which a long queue did not shrink.
	// steepCount counts those in which the queued and the started work grew steeply.
	growingCount, steepCount int
	// peakCount counts the intervals that have raised peakWork, the longest queue since it was last short. Bursts of
	// completions interrupt growingCount in a slight overload, but a draining backlog reaches no new peak.
	peakCount int
	peakWork  Work
	shortAt   time.Time
	// startedWork and hasLatencyRisen are set before observe, or else zero. Completions follow a rise of the demand only
	// after one latency, so behind a slow link the started work grows steeply too, but at a constant latency.
	startedWork     Work
	hasLatencyRisen bool
	// timelyAt is when the latency was last short.
	timelyAt        time.Time
	overloadedUntil time.Time
	// Until retriesEndAt, a queue can grow from the attempts that timed out in a stall or at the previous leader.
	retriesEndAt time.Time
	// busyAt is when a request last waited or was shed.
	busyAt time.Time
	// stallEndAt is zero unless a stall shorter than MaxStallDuration has ended since the queue was last short.
	// drainedWork has completed since.
	stallEndAt  time.Time
	drainedWork Work
}

// isDraining reports whether the queue is the backlog of a stall, and the leader completes more than the usual demand.
// The queue's length cannot show that, since its requests expire and return.
func (d *overloadDetector) isDraining(now time.Time) bool {
	elapsed := now.Sub(d.stallEndAt)
	if d.stallEndAt.IsZero() || elapsed >= maxDrainDuration {
		return false
	}
	return elapsed < ClientTimeout || d.drainedWork > Work(float64(d.usualDemand)*float64(elapsed)/float64(demandTimeConstant))
}

func (d *overloadDetector) isOverloaded(now time.Time) bool { return now.Before(d.overloadedUntil) }

func (d *overloadDetector) markOverloaded(now time.Time) {
	d.overloadedUntil, d.busyAt = now.Add(overloadMemory), now
}

// observeQueue ends an overload once no request has waited for a while. Requests that were shed together return together,
// and would otherwise be shed again and renew the overload, with an idle leader in between.
func (d *overloadDetector) observeQueue(now time.Time, queueTime time.Duration, queuedWork Work) {
	if queuedWork > 0 {
		d.busyAt = now
	} else if now.Sub(d.busyAt) >= idleFactor*queueTime {
		d.overloadedUntil = time.Time{}
	}
}

// endsInterval reports whether observe with these arguments does.
func (d *overloadDetector) endsInterval(now time.Time, queueTime time.Duration, completedWork Work) bool {
	return completedWork > 0 && now.Sub(d.intervalStart) >= queueTime/2
}

// observe counts completed work.
func (d *overloadDetector) observe(now time.Time, queueTime time.Duration, completedWork, queuedWork Work) {
	d.completedWork += completedWork
	if !d.endsInterval(now, queueTime, completedWork) {
		return
	}
	elapsed := now.Sub(d.intervalStart)
	expectedWait := time.Duration(float64(elapsed) * float64(queuedWork) / float64(d.completedWork))
	if queuedWork > minWindow && expectedWait > queueTime/2 && d.arrivedWork >= d.completedWork {
		d.growingCount++
	} else {
		d.growingCount = 0
	}
	isPeak := queuedWork > d.peakWork
	if queuedWork <= minWindow {
		d.peakCount, d.peakWork, d.shortAt = 0, 0, now
	} else if isPeak {
		d.peakCount, d.peakWork = d.peakCount+1, queuedWork
	}
	if now.Before(d.retriesEndAt) {
		d.peakCount = 0
	}
	admittedWork := queuedWork + d.startedWork
	expectedLatency := time.Duration(float64(elapsed) * float64(admittedWork) / float64(d.completedWork))
	if expectedLatency <= 2*queueTime {
		d.timelyAt = now
	}
	isLong := d.hasLatencyRisen && d.startedWork > 0 && admittedWork > minOverloadedWindow && expectedLatency > queueTime
	if isLong && d.demand.get() < maxSteepDemand && !now.Before(d.retriesEndAt) && 100*d.arrivedWork >= minSteepPercent*d.completedWork && (d.steepCount > 0 || d.intervalStart.Sub(d.timelyAt) < ClientTimeout) {
		d.steepCount++
	} else {
		d.steepCount = 0
	}
	// Retries have already waited, so a shorter stall makes them time out again.
	if elapsed >= ClientTimeout || elapsed >= ClientTimeout-serviceTime && d.intervalStart.Before(d.retriesEndAt) {
		d.retriesEndAt = now.Add(2 * ClientTimeout)
		if d.stallEndAt.IsZero() && elapsed < MaxStallDuration {
			d.stallEndAt, d.drainedWork = now, 0
		}
	}
	d.drainedWork += d.completedWork
	d.demand.advance(now, demandTimeConstant)
	if d.demand.add(d.arrivedWork); queuedWork <= minWindow && d.steepCount == 0 {
		d.usualDemand = d.demand.get()
		if !now.Before(d.retriesEndAt) { // A paused leader's backlog reaches its queue only now.
			d.stallEndAt = time.Time{}
		}
	}
	isSurge := 100*d.demand.get() > minSurgePercent*d.usualDemand
	isLasting := isPeak && now.Sub(d.shortAt) >= maxReboundDuration && !d.isDraining(now)
	isGrowing := (d.growingCount >= overloadIntervalCount || isPeak && d.peakCount >= overloadIntervalCount) && expectedWait > overloadFactor*queueTime
	isSteep := d.steepCount >= steepIntervalCount && expectedLatency > overloadFactor*queueTime
	if (isSurge && (isGrowing || isSteep) || isLasting && isGrowing) && !now.Before(d.retriesEndAt) {
		d.markOverloaded(now)
	}
	d.intervalStart, d.arrivedWork, d.completedWork = now, 0, 0
}
