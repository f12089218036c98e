package replication

import "time"

// A leader that is slow because of its work is not a slow machine: the work would follow it to any successor, together
// with the backlog of the election. Two rules here, and saturation.go, keep the failure detector from replacing it.
const (
	// A probe waits for workIterationCount iterations of the Host's loop: to be read, handled, echoed and written.
	workIterationCount = 4
	// A successor is not suspected for slowness until its latency has been normal for provingTicks.
	provingTicks = 40
)

// workMeter estimates by how much a node's own work delays its answers. A process that is stopped or waits for CPU is
// late without using CPU time, which does not count.
type workMeter struct {
	cpuTime, delay time.Duration
	// longestGap is the longest time between two Flushes of this tick, the last of which was at flushedAt.
	longestGap time.Duration
	flushedAt  time.Time
}

func (m *workMeter) observeFlush(now time.Time) {
	if !m.flushedAt.IsZero() {
		m.longestGap = max(m.longestGap, now.Sub(m.flushedAt))
	}
	m.flushedAt = now
}

// observeTick takes the delay of a tick, and the CPU time that the process has used in total.
func (m *workMeter) observeTick(tickDelay, cpuTime time.Duration) {
	busyShare := min(float64(cpuTime-m.cpuTime)/float64(TickInterval+tickDelay), 1)
	// The share is squared because the longest gap of a mostly idle or stopped process is not its work.
	sample := time.Duration(workIterationCount * busyShare * busyShare * float64(m.longestGap))
	m.delay += (sample - m.delay) / 4
	m.cpuTime, m.longestGap = cpuTime, 0
}

// isUnprovenSuccessor reports whether a member leads after a replacement that has not yet restored normal latency.
// A stalled disk or Replica is not caused by work, and would otherwise extend the exemption forever.
func (s *replicaSet) isUnprovenSuccessor(member int) bool {
	last := &s.links[member].last
	return s.unprovenTicks > 0 && last.isLeading && last.localDelay < maxLatency && !s.suspects.contains(member) && !s.isSilent(member)
}

// observeSuccessor takes the amount by which an unproven successor's latency exceeds the allowed one at this tick.
func (s *replicaSet) observeSuccessor(excess time.Duration) {
	s.unprovenTicks--
	if excess > 0 {
		s.unprovenTicks = min(s.unprovenTicks+provingTicks/4, provingTicks)
	}
}
