package replication

import "time"

// maxProtocolTick bounds the effect of a wrong latency bound. Beyond it, failed rounds of votes double their timeout.
const maxProtocolTick = time.Second

// protocolClock counts the ticks of every timeout that ends a term, a transfer or a recovery. A tick lasts
// TickInterval, or half of a round of votes if that is longer, so that a uniformly slow set keeps its leader.
type protocolClock struct {
	tickCount int
	// hasTicked is true during the Host's ticks that advance tickCount.
	hasTicked         bool
	interval, elapsed time.Duration
}

// advance counts at most one tick, so that a node which was paused does not suspect its peers.
func (c *protocolClock) advance(elapsed, roundDuration time.Duration) {
	c.interval = min(max(roundDuration/2, TickInterval), maxProtocolTick)
	c.elapsed += elapsed
	c.hasTicked = c.elapsed >= c.interval
	if c.hasTicked {
		c.tickCount++
		c.elapsed %= c.interval
	}
}

// estimateRoundDuration also assumes that the other disks are as slow as this one, because idle members measure nothing.
// A leader does not: if its disk stalls, its transfers must still time out.
func (s *replicaSet) estimateRoundDuration() time.Duration {
	duration, meter := s.latencyBound/latencyFactor, &s.host.syncMeter
	if s.own.isLeading {
		return duration
	}
	return max(duration, meter.delay, sequentialWriteCount*max(meter.lastDurations[0], meter.lastDurations[1]))
}
