package liveness

import "time"

// maxProtocolTick bounds the effect of a wrong latency bound. Beyond it, failed rounds of votes double their timeout.
const maxProtocolTick = time.Second

// Clock counts the ticks of every timeout that ends a term, a transfer or a recovery. A tick lasts
// TickInterval, or half of a round of votes if that is longer, so that a uniformly slow set keeps its leader.
type Clock struct {
	TickCount int
	// HasTicked is true if the last Detector.Tick has advanced TickCount.
	HasTicked bool
	Interval  time.Duration
	elapsed   time.Duration
}

// advance counts at most one tick, so that a node which was paused does not suspect its peers.
func (c *Clock) advance(elapsed, roundDuration time.Duration) {
	c.Interval = min(max(roundDuration/2, TickInterval), maxProtocolTick)
	c.elapsed += elapsed
	c.HasTicked = c.elapsed >= c.Interval
	if c.HasTicked {
		c.TickCount++
		c.elapsed %= c.Interval
	}
}

// estimateRoundDuration also assumes that the other disks are as slow as this one, because idle members measure nothing.
// A leader does not: if its disk stalls, its transfers must still time out.
func (d *Detector) estimateRoundDuration() time.Duration {
	duration, meter := d.latencyBound/latencyFactor, &d.monitor.sync
	if d.own.isLeading {
		return duration
	}
	return max(duration, meter.delay, sequentialWriteCount*max(meter.lastDurations[0], meter.lastDurations[1]))
}
