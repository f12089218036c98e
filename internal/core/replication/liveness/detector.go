package liveness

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
	// Above maxBoundedAllowance, its iterations are longer than a tick, and can grow without bound.
	maxBoundedAllowance = loadGain * TickInterval
	// iterationGrowthFactor is how much longer than its last latency a saturated member may be silent while its backlog grows.
	// Its iterations limit that too, because probes wait for no disk and no queue of requests.
	iterationGrowthFactor = 4
	// Suspicion starts at suspicionEvidence, which is also the most that is kept, and ends at 0. Silence reaches it in 200 ms.
	suspicionEvidence = 300 * time.Millisecond
	// maxSlownessEvidence bounds the weight of one tick of the Clock, so that only lasting slowness is suspect.
	maxSlownessEvidence = 2 * TickInterval
)

// ReplicaSet is a Detector's access to the groups that the five nodes share.
type ReplicaSet interface {
	GetHealth() Health
	// GetApplyStall returns for how long a blocked replica has applied nothing, or 0.
	GetApplyStall() time.Duration
	SendProbe(member int, probe Probe)
	// HandleProcessEnd reports that a member's process has ended, and HandleDegradation that a quorum has started to suspect it.
	HandleProcessEnd(member int)
	HandleDegradation(member int)
}

// Detector is the failure detector of one node for one replica set. Its member indexes are those of the set's first group.
type Detector struct {
	// Clock is advanced by Tick.
	Clock   Clock
	monitor *Monitor
	set     ReplicaSet
	members [layout.ReplicaCount]layout.NodeID
	self    int
	// leaderRank is this node's element of LeaderRanks, which is the same in all groups of a set.
	leaderRank uint8
	links      [layout.ReplicaCount]link
	own        ownCondition
	// announced has the suspects and the condition of the last probes.
	announced Probe
	// quorumMean and quorumDeviation describe the latency of the fastest quorum, which rarely exceeds latencyBound.
	quorumMean, quorumDeviation, latencyBound time.Duration
	// hasQuorum is false while too many members are silent to measure it.
	hasQuorum bool
	// backoff is added to the margin of every leader but replacedLeader. It decays while that leader does not need it.
	backoff                      time.Duration
	replacedLeader, replacedTick int
	loadAllowances, evidence     [layout.ReplicaCount]time.Duration
	isUnreachable                [layout.ReplicaCount]bool
	// suspects has the members that this node suspects, and degraded those that a quorum does.
	suspects, degraded layout.MemberSet
}

// NewDetector takes the set's first group, and this node's index in its members.
func NewDetector(monitor *Monitor, set ReplicaSet, group *layout.Group, self int) *Detector {
	return &Detector{Clock: Clock{Interval: TickInterval}, monitor: monitor, set: set, members: group.Members, self: self, leaderRank: group.LeaderRanks[self]}
}

// Tick takes the time since the previous one.
func (d *Detector) Tick(elapsed time.Duration) {
	d.tickLossEstimates()
	d.updateLatencyBound()
	d.Clock.advance(elapsed, d.estimateRoundDuration())
	d.updateSuspects()
	d.updateCondition()
	d.updateDegradedMembers()
}

// getLocalDelay returns the part of this node's latency that a round trip does not show.
func (d *Detector) getLocalDelay() time.Duration {
	return max(d.monitor.sync.delay, d.set.GetApplyStall())
}

// getLatency returns the time of a round trip and of the log writes at a member, as of its last probe.
func (d *Detector) getLatency(member int) time.Duration {
	if member == d.self {
		return d.getLocalDelay()
	}
	l := &d.links[member]
	return l.roundTrip + l.loss.getLatency() + l.last.localDelay
}

// getSilence returns the time from a member's last probe to this tick, without the time for which this node was paused.
func (d *Detector) getSilence(member int) time.Duration {
	return min(d.monitor.tickedAt.Sub(d.links[member].heardAt), time.Duration(d.CountSilentTicks(member))*TickInterval)
}

// getOverdueTime returns by how much a probe from a member, or to it, is late.
func (d *Detector) getOverdueTime(member int) time.Duration {
	silence, interval := d.getSilence(member), time.Duration(d.getProbeTicks(member))*TickInterval
	if unechoedTime := d.links[member].unechoedTime; unechoedTime > interval+TickInterval {
		silence += unechoedTime
	}
	return max(silence-interval, 0)
}

// isSilent reports whether a member's last probe is too old to describe it.
func (d *Detector) isSilent(member int) bool {
	maxSilence := minSilence + deviationFactor*d.quorumDeviation
	return member != d.self && (!d.links[member].isUp || d.getSilence(member) >= maxSilence)
}

func (d *Detector) updateLatencyBound() {
	latencies := make([]time.Duration, 0, layout.ReplicaCount)
	for member := range d.links {
		if !d.isSilent(member) {
			latencies = append(latencies, d.getLatency(member))
		}
	}
	latency := d.quorumMean
	if len(latencies) >= layout.QuorumSize {
		slices.Sort(latencies)
		latency = latencies[layout.QuorumSize-1]
		// The limit keeps one stall from lengthening the next failover.
		difference := min(latency, d.computeBound(d.quorumMean)+TickInterval) - d.quorumMean
		d.quorumDeviation += (difference.Abs() - d.quorumDeviation) / smoothingTicks
		d.quorumMean += difference / smoothingTicks
	}
	d.hasQuorum = len(latencies) >= layout.QuorumSize
	d.latencyBound = d.computeBound(max(latency, d.quorumMean))
}

func (d *Detector) computeBound(latency time.Duration) time.Duration {
	return max(latencyFactor*latency, latency+deviationFactor*d.quorumDeviation)
}

// updateLoadAllowance includes the load of this node, which delays its measurements.
func (d *Detector) updateLoadAllowance(member int) {
	if d.confirmUnreachable(member) { // Load does not silence a kernel.
		d.loadAllowances[member] = 0
		return
	}
	allowance := max(d.links[member].last.loadAllowance, d.monitor.load.allowance)
	if l := &d.links[member]; allowance > saturationAllowance && !l.outage.distortsLatency(l.heardAt, allowance) {
		latency := min(d.getLatency(member), maxAllowance)
		allowance += latency + min(iterationGrowthFactor*latency, latencyFactor*allowance) // The latency itself must not use up the allowed silence.
	}
	d.loadAllowances[member] = max(allowance, d.loadAllowances[member]-TickInterval/2)
}

// confirmUnreachable requires two ticks in a row, because a delayed acknowledgement causes a brief retransmission too.
func (d *Detector) confirmUnreachable(member int) bool {
	wasUnreachable := d.isUnreachable[member]
	d.isUnreachable[member] = d.monitor.sensors.IsUnreachable != nil && d.getOverdueTime(member) > 0 && d.monitor.sensors.IsUnreachable(d.members[member])
	return wasUnreachable && d.isUnreachable[member]
}

// GetAllowedLatency returns the latency beyond which evidence against member grows.
func (d *Detector) GetAllowedLatency(member int) time.Duration {
	return d.latencyBound + d.loadAllowances[member] + latencyMargin + d.getBackoff(member)
}

// getExcessSilence returns by how much a leader's probe is later than the network and the iterations of both nodes
// explain. Probes wait for no disk and no queue of requests, so a busy member is excused for far less silence than latency.
func (d *Detector) getExcessSilence(member int) time.Duration {
	l, overdueTime := &d.links[member], d.getOverdueTime(member)
	allowance := max(l.last.loadAllowance, d.monitor.load.allowance)
	if overdueTime == 0 || !l.last.isLeading || allowance > maxBoundedAllowance || d.loadAllowances[member] > maxAllowance/2 { // The last means a recent overload.
		return -suspicionEvidence
	}
	return overdueTime - latencyFactor*l.roundTrip - l.loss.getLatency() - allowance/2 - latencyMargin - d.getBackoff(member)
}

// hasBlockedLog reports whether a member's log write has lasted maxAllowance longer than its iterations and the quorum's
// disks explain. The load allowance grows with the latency, and would excuse that write for another second.
func (d *Detector) hasBlockedLog(member int) bool {
	last := &d.links[member].last
	return last.localDelay > sequentialWriteCount*maxAllowance+last.loadAllowance+d.latencyBound+d.getBackoff(member)
}

func (d *Detector) getBackoff(member int) time.Duration {
	if member == d.replacedLeader || !d.links[member].last.isLeading || d.hasFailedWithReplacedLeader(member) {
		return 0
	}
	return d.backoff
}

// hasFailedWithReplacedLeader tells another leader in a lost zone from a successor.
func (d *Detector) hasFailedWithReplacedLeader(member int) bool {
	return member != d.self && d.links[member].heardTick < d.replacedTick
}

// IncreaseBackoff counts the replacement of a leader once, however many groups it has led.
func (d *Detector) IncreaseBackoff(leader int) {
	if leader != d.replacedLeader && !d.hasFailedWithReplacedLeader(leader) || d.backoff < latencyMargin {
		d.replacedLeader, d.replacedTick = leader, d.monitor.tickCount
		d.backoff = min(backoffFactor*max(d.backoff, latencyMargin), maxAllowance)
	}
}

func (d *Detector) updateSuspects() {
	maxSlowness := time.Duration(float64(maxSlownessEvidence) * float64(TickInterval) / float64(d.Clock.Interval))
	for member := range d.links {
		if member == d.self {
			continue
		}
		d.updateLoadAllowance(member)
		slowness, overdueTime := d.getLatency(member)-d.GetAllowedLatency(member), d.getOverdueTime(member)
		if d.links[member].last.loadAllowance > maxBoundedAllowance { // No latency may use up the silence of its next iteration.
			slowness = min(slowness, -d.loadAllowances[member]/2)
		}
		if d.hasBlockedLog(member) {
			slowness = max(slowness, maxSlowness)
		}
		backoff, externalDelay := d.getBackoff(member), d.measureExcessExternalDelay(member)
		if slowness+overdueTime+backoff <= 0 && externalDelay == 0 {
			d.backoff -= backoff / smoothingTicks
		}
		excess := max(min(slowness, maxSlowness)+overdueTime, d.getExcessSilence(member))
		switch {
		case !d.hasQuorum: // The fault is more likely this node's own.
			excess = -suspicionEvidence
		case externalDelay > backoff:
			excess = max(excess, min(externalDelay-backoff, maxSlownessEvidence))
		case excess > maxContendedEvidence && !d.suspects.Contains(member) && d.monitor.isContended():
			excess = maxContendedEvidence
		}
		d.addEvidence(member, excess)
	}
}

func (d *Detector) addEvidence(member int, excess time.Duration) {
	d.evidence[member] = min(max(d.evidence[member]+excess, 0), suspicionEvidence)
	switch d.evidence[member] {
	case suspicionEvidence:
		d.suspects |= 1 << member
	case 0:
		d.suspects &^= 1 << member
	}
}

// getAnnouncedSuspects is empty on a node that could not take part in replacing them.
func (d *Detector) getAnnouncedSuspects() layout.MemberSet {
	if d.own.condition == Ineligible {
		return 0
	}
	return d.suspects
}

func (d *Detector) updateDegradedMembers() {
	d.links[d.self].last.suspects = d.getAnnouncedSuspects()
	for suspect := range d.members {
		count := 0
		for member := range d.links {
			if d.links[member].last.suspects.Contains(suspect) && !d.isSilent(member) {
				count++
			}
		}
		if count < layout.QuorumSize {
			d.degraded &^= 1 << suspect
		} else if !d.IsDegraded(suspect) {
			d.degraded |= 1 << suspect
			d.set.HandleDegradation(suspect)
		}
	}
}

// IsDegraded reports whether a quorum suspects member.
func (d *Detector) IsDegraded(member int) bool { return d.degraded.Contains(member) }
