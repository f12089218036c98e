package replication

import (
	"slices"
	"time"
)

// A node is saturated while its ticks are late although its process is runnable all the time. Its next delay can then be
// many times the last one, so no estimate of that delay is safe. It has an allowance that grows quickly instead, and that
// extends every timeout for it, and its own for the others (journal/failure-detector.md).
const (
	// The allowance grows by allowanceGain times each such delay, and shrinks by the time that passes.
	allowanceGain = 8
	// maxLoadAllowance bounds what saturation adds to a failover.
	maxLoadAllowance = 2 * time.Second
	// runQueueSampleTicks is the interval of the samples while ticks are on time. Each takes a system call per thread.
	runQueueSampleTicks = 4
)

type saturationMeter struct {
	// runnableTime and runQueueTime are totals as of the last tick and the last sample.
	runnableTime, runQueueTime time.Duration
	allowance                  time.Duration
}

// observeTick takes the delay of a tick, and the total time for which the process has run or waited for a core.
func (m *saturationMeter) observeTick(tickDelay, runnableTime time.Duration) {
	elapsed := TickInterval + tickDelay
	if runnableTime-m.runnableTime >= elapsed*9/10 {
		m.allowance += allowanceGain * tickDelay
	}
	m.allowance, m.runnableTime = min(max(m.allowance-elapsed, 0), maxLoadAllowance), runnableTime
}

func (h *Host) sampleRunQueueTime(tickDelay time.Duration) time.Duration {
	isDue := allowanceGain*tickDelay > TickInterval || h.tickCount%runQueueSampleTicks == 0
	if isDue && h.ReadRunQueueTime != nil {
		h.saturation.runQueueTime = h.ReadRunQueueTime()
	}
	return h.saturation.runQueueTime
}

// getAnnouncedAllowance is 0 once the log or a replica has been blocked for longer than any allowance.
func (s *replicaSet) getAnnouncedAllowance() time.Duration {
	const maxBlockedTicks = int(maxLoadAllowance / TickInterval)
	isBlocked := func(g *raftGroup) bool { return s.host.tickCount-g.applyProgress.progressTick > maxBlockedTicks }
	if s.host.countStalledTicks() > maxBlockedTicks || slices.ContainsFunc(s.groups, isBlocked) {
		return 0
	}
	return s.host.saturation.allowance
}

// getLoadAllowance returns the silence of a member that its saturation, or this node's, explains.
func (s *replicaSet) getLoadAllowance(member int) time.Duration {
	return max(s.links[member].last.loadAllowance, s.host.saturation.allowance)
}
