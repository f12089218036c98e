package replication

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The failure detector treats dead and slow nodes alike (journal/decisions/replication/failure-detector.md). The members of a replica set
// exchange probes, from which each measures the others' latency. Silence is latency that grows.
//
// Every tick adds to the evidence against a member by how much its latency exceeds the allowed one. That is the sum of
// what no successor would improve: the latency of the fastest quorum, the delay from load, and a margin.
// A member that a quorum suspects is degraded.
const (
	// The latency bound is latencyFactor times the quorum's latency or, as in TCP, deviationFactor deviations above it.
	latencyFactor, deviationFactor = 2, 4
	// smoothingTicks is the time constant of the detector's memory. It outlasts the calm moments of an overload.
	smoothingTicks = 40
	// latencyMargin covers the difference between links within and across zones.
	latencyMargin = 10 * time.Millisecond
	// backoffFactor multiplies the margin of each successor, in case the cause follows the leadership, as a lack of
	// bandwidth on all machines does. Three replacements in a row reach maxAllowance.
	backoffFactor = 8
	// maxAllowance bounds the delay that iterations, queues or the backoff can explain, and so the time of a failover.
	maxAllowance = 2 * time.Second
	// Above saturationAllowance, a member's iterations are longer than its rounds. Its latency is then that of its queues,
	// which is no fault, and predicts its silence.
	saturationAllowance = 2 * TickInterval
	// iterationGrowthFactor is how much longer than its last latency a saturated member may be silent while its backlog grows.
	iterationGrowthFactor = 4
	// Suspicion starts at suspicionEvidence, which is also the most that is kept, and ends at 0. Silence reaches it in 200 ms.
	suspicionEvidence = 300 * time.Millisecond
	// maxSlownessEvidence bounds the weight of one tick of the protocolClock, so that only lasting slowness is suspect.
	maxSlownessEvidence = 2 * TickInterval
)

// detector is the failure detector's state for one replicaSet.
type detector struct {
	// quorumMean and quorumDeviation describe the latency of the fastest quorum, which rarely exceeds latencyBound.
	quorumMean, quorumDeviation, latencyBound time.Duration
	// hasQuorum is false while too many members are silent to measure it.
	hasQuorum bool
	// backoff is added to the margin of every leader but replacedLeader. It decays while that leader does not need it.
	backoff                  time.Duration
	replacedLeader           int
	loadAllowances, evidence [layout.ReplicaCount]time.Duration
	isUnreachable            [layout.ReplicaCount]bool
	// suspects has the members that this node suspects, and degraded those that a quorum does.
	suspects, degraded memberMask
}

// getLatency returns the time of a round trip and of the log writes at a member, as of its last probe.
func (s *replicaSet) getLatency(member int) time.Duration {
	if member == s.self {
		return s.getLocalDelay()
	}
	l := &s.links[member]
	return l.roundTrip + l.loss.getLatency() + l.last.localDelay
}

// getSilence returns the time from a member's last probe to this tick, without the time for which this node was paused.
func (s *replicaSet) getSilence(member int) time.Duration {
	l, tickTime := &s.links[member], s.host.tickAt.Add(-TickInterval)
	return min(tickTime.Sub(l.heardAt), time.Duration(s.host.tickCount-l.heardTick)*TickInterval)
}

// getOverdueTime returns by how much a probe from a member, or to it, is late.
func (s *replicaSet) getOverdueTime(member int) time.Duration {
	silence, interval := s.getSilence(member), time.Duration(s.getProbeTicks(member))*TickInterval
	if unechoedTime := s.links[member].unechoedTime; unechoedTime > interval+TickInterval {
		silence += unechoedTime
	}
	return max(silence-interval, 0)
}

// isSilent reports whether a member's last probe is too old to describe it.
func (s *replicaSet) isSilent(member int) bool {
	maxSilence := minSilence + deviationFactor*s.quorumDeviation
	return member != s.self && (!s.links[member].isUp || s.getSilence(member) >= maxSilence)
}

func (s *replicaSet) updateLatencyBound() {
	latencies := make([]time.Duration, 0, layout.ReplicaCount)
	for member := range s.links {
		if !s.isSilent(member) {
			latencies = append(latencies, s.getLatency(member))
		}
	}
	latency := s.quorumMean
	if len(latencies) >= quorumSize {
		slices.Sort(latencies)
		latency = latencies[quorumSize-1]
		// The limit keeps one stall from lengthening the next failover.
		difference := min(latency, s.computeBound(s.quorumMean)+TickInterval) - s.quorumMean
		s.quorumDeviation += (difference.Abs() - s.quorumDeviation) / smoothingTicks
		s.quorumMean += difference / smoothingTicks
	}
	s.hasQuorum = len(latencies) >= quorumSize
	s.latencyBound = s.computeBound(max(latency, s.quorumMean))
}

func (d *detector) computeBound(latency time.Duration) time.Duration {
	return max(latencyFactor*latency, latency+deviationFactor*d.quorumDeviation)
}

// updateLoadAllowance includes the load of this node, which delays its measurements.
func (s *replicaSet) updateLoadAllowance(member int) {
	if s.confirmUnreachable(member) { // Load does not silence a kernel.
		s.loadAllowances[member] = 0
		return
	}
	allowance := max(s.links[member].last.loadAllowance, s.host.loadMeter.allowance)
	if allowance > saturationAllowance {
		latency := min(s.getLatency(member), maxAllowance)
		allowance += latency + min(iterationGrowthFactor*latency, latencyFactor*maxAllowance) // The latency itself must not use up the allowed silence.
	}
	s.loadAllowances[member] = max(allowance, s.loadAllowances[member]-TickInterval/2)
}

// confirmUnreachable requires two ticks in a row, because a delayed acknowledgement causes a brief retransmission too.
func (s *replicaSet) confirmUnreachable(member int) bool {
	wasUnreachable := s.isUnreachable[member]
	s.isUnreachable[member] = s.host.IsUnreachable != nil && s.getOverdueTime(member) > 0 && s.host.IsUnreachable(s.members[member])
	return wasUnreachable && s.isUnreachable[member]
}

func (s *replicaSet) getAllowedLatency(member int) time.Duration {
	return s.latencyBound + s.loadAllowances[member] + latencyMargin + s.getBackoff(member)
}

// hasBlockedLog reports whether a member's log write has lasted maxAllowance longer than its iterations and the quorum's
// disks explain. The load allowance grows with the latency, and would excuse that write for another second.
func (s *replicaSet) hasBlockedLog(member int) bool {
	last := &s.links[member].last
	return last.localDelay > sequentialWriteCount*maxAllowance+last.loadAllowance+s.latencyBound+s.getBackoff(member)
}

func (s *replicaSet) getBackoff(member int) time.Duration {
	if member == s.replacedLeader || !s.links[member].last.isLeading {
		return 0
	}
	return s.backoff
}

// increaseBackoff counts the replacement of a leader once, however many groups it has led.
func (d *detector) increaseBackoff(leader int) {
	if leader != d.replacedLeader || d.backoff < latencyMargin {
		d.replacedLeader, d.backoff = leader, min(backoffFactor*max(d.backoff, latencyMargin), maxAllowance)
	}
}

func (s *replicaSet) updateSuspects() {
	maxSlowness := time.Duration(float64(maxSlownessEvidence) * float64(TickInterval) / float64(s.clock.interval))
	for member := range s.links {
		if member == s.self {
			continue
		}
		s.updateLoadAllowance(member)
		slowness, overdueTime := s.getLatency(member)-s.getAllowedLatency(member), s.getOverdueTime(member)
		if s.hasBlockedLog(member) {
			slowness = max(slowness, maxSlowness)
		}
		if backoff := s.getBackoff(member); slowness+overdueTime+backoff <= 0 {
			s.backoff -= backoff / smoothingTicks
		}
		if s.hasQuorum {
			s.addEvidence(member, min(slowness, maxSlowness)+overdueTime)
		} else { // The fault is more likely this node's own.
			s.addEvidence(member, -suspicionEvidence)
		}
	}
}

func (d *detector) addEvidence(member int, excess time.Duration) {
	d.evidence[member] = min(max(d.evidence[member]+excess, 0), suspicionEvidence)
	switch d.evidence[member] {
	case suspicionEvidence:
		d.suspects |= 1 << member
	case 0:
		d.suspects &^= 1 << member
	}
}

// getAnnouncedSuspects is empty on a node that could not take part in replacing them.
func (s *replicaSet) getAnnouncedSuspects() memberMask {
	if s.own.condition == ineligible {
		return 0
	}
	return s.suspects
}

func (s *replicaSet) updateDegradedMembers() {
	s.links[s.self].last.suspects = s.getAnnouncedSuspects()
	for suspect, node := range s.members {
		count := 0
		for member := range s.links {
			if s.links[member].last.suspects.contains(suspect) && !s.isSilent(member) {
				count++
			}
		}
		if count < quorumSize {
			s.degraded &^= 1 << suspect
		} else if !s.isDegraded(suspect) {
			s.degraded |= 1 << suspect
			s.host.Logger.Warn("a quorum finds a node slow or silent", "peer", s.host.FormatNodes([]layout.NodeID{node}))
			for _, g := range s.groups {
				g.handleFailedMember(node)
			}
		}
	}
}

func (s *replicaSet) isDegraded(member int) bool { return s.degraded.contains(member) }
