package placement

import "time"

const (
	// Queues grow from busyPercent of utilization on, and a transfer costs more the later it comes.
	busyPercent, saturatedPercent = 60, 90
	// minHeadroomPercent is the least difference in utilization for which moving work pays.
	minHeadroomPercent = 20
	// minLimitDuration outlasts a collection or a round of catch-up.
	minLimitDuration = 300 * time.Millisecond
	// The groups return to one leader once that would have been below packPercent for packDelay.
	packPercent = 35
	packDelay   = 15 * time.Second
	// byteRateTime is the time constant of the logs' growth.
	byteRateTime = 200 * time.Millisecond
)

// spreading decides whether the set's groups have one leader or several.
//
// Spread groups cost so much more at a low rate that their utilization cannot tell when one leader would suffice.
// The logs' growth can, compared with that at which one leader was busy.
type spreading struct {
	byteRate float64
	// loadedAt is when the load last needed several leaders.
	loadedAt time.Duration
}

// IsSpread reports whether the set's groups should have different leaders.
func (p *Planner) IsSpread() bool { return p.reports[p.self].spreadEpoch%2 == 1 }

func (p *Planner) updateSpreading(elapsed time.Duration, committedBytes int) {
	s, own := &p.spreading, &p.reports[p.self]
	s.byteRate = smooth(s.byteRate, float64(committedBytes)/elapsed.Seconds(), elapsed, byteRateTime)
	// Reads do not grow the logs, so the utilization counts too. A member that leads nothing may be cut off.
	isLoaded := s.byteRate >= float64(own.packByteRate) && p.assignment.getMaxUtilization() > 0 || p.assignment.getMaxUtilization() >= busyPercent-minHeadroomPercent
	if !p.IsSpread() || isLoaded || p.assignment.members[p.self].weight == 0 {
		s.loadedAt = p.now
	}
	switch {
	case !p.IsSpread() && p.isLastingLimit() && len(p.assignment.groups) > 1:
		own.spreadEpoch, own.packByteRate = own.spreadEpoch+1, uint64(s.byteRate*packPercent/float64(own.utilization))
	case p.now-s.loadedAt >= packDelay:
		own.spreadEpoch, own.packByteRate = own.spreadEpoch+1, 0
	}
}
