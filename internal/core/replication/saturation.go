package replication

import (
	"slices"
	"time"
)

// A node is saturated while its ticks are late although its process is runnable all the time. Its next delay can then be
// several times the last one. It is not judged by its latency then, and an allowance extends the silence that the others
// tolerate from it, and it from them (journal/failure-detector.md).
const (
	// The allowance rises to allowanceGain times such a delay, less the tick's duration, and shrinks by half the time that passes.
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
	m.allowance = max(m.allowance-elapsed/2, 0)
	if runnableTime-m.runnableTime >= elapsed*9/10 {
		m.allowance = max(m.allowance, min(allowanceGain*tickDelay-elapsed, maxLoadAllowance))
	}
	m.runnableTime = runnableTime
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
