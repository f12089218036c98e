package replication

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// The failure detector treats dead and slow nodes alike (journal/failure-detector.md). The members of a replica set
// exchange probes, from which each measures the others' latency: the round trip, which includes waits for CPU and for
// bandwidth, plus the duration of their log writes, plus an allowance for packet loss, plus the time by which a probe is overdue.
//
// Every tick adds to the evidence against a member by how much its latency exceeds that of a quorum without it. So
// silence is suspect after about 200 ms, milder slowness takes longer, and uniform slowness is not suspect at all.
// A member that a quorum suspects is degraded. A slow node suspects nobody, because all of its links are slow.
const (
	// probeTicks is the longest interval between two probes. It is heartbeatTicks to and from a leader.
	probeTicks = 3
	// A member may have latencyFactor times the latency of a quorum without it, plus latencyMargin, which covers a
	// leader's additional work and the difference between links within and across zones. Under overload all round trips
	// vary widely, and any leader would be the slowest, so it may also have deviationFactor times their deviation.
	latencyFactor, deviationFactor = 2, 4
	// smoothingTicks is the time constant of that deviation. It outlasts the calm moments of an overload.
	smoothingTicks = 40
	latencyMargin  = 10 * time.Millisecond
	// maxLatency bounds the weight of one tick, so that a single late probe is not suspect.
	maxLatency = leaderTimeoutTicks * TickInterval
	// Suspicion starts at suspicionEvidence, which is also the most that is kept, and ends at 0.
	suspicionEvidence = 350 * time.Millisecond
)

// memberMask has one bit for each member of a replicaSet.
type memberMask uint8

func (m memberMask) contains(member int) bool { return m&(1<<member) != 0 }

// probe is the content of a message.Probe. Its times are readings of a node's own clock, in microseconds.
type probe struct {
	incarnation uint64
	sendTime    uint64
	// echoTime is the sendTime of one of the receiver's probes, which arrived holdTime before this one was sent.
	echoIncarnation, echoTime uint64
	holdTime                  time.Duration
	// localDelay is the sender's wait for its own disk or replicas, plus the latency of the segments that it loses.
	localDelay time.Duration
	// workDelay is the part of its round trips that its own work causes.
	workDelay time.Duration
	// loadAllowance is the additional latency or silence to expect while it is saturated.
	loadAllowance time.Duration
	suspects      memberMask
	condition     condition
	isLeading     bool
}

// link is the state for one other member of a replicaSet.
type link struct {
	// last is the latest probe from the member, which arrived at heardTick.
	last      probe
	heardTick int
	heardAt   time.Time
	// isUp is false from the end of the member's process until a probe arrives.
	isUp      bool
	roundTrip time.Duration
	loss      lossEstimate
	// The next probe echoes echoTime, which arrived at echoArrival. It is the first that arrived since the previous
	// probe, which has waited the longest, or else the latest.
	echoTime    uint64
	echoArrival time.Time
	isEchoed    bool
	sentTick    int
	// hasTraffic means that a probe would share a socket write with other messages.
	hasTraffic bool
	evidence   time.Duration
	// quorumMean and quorumDeviation describe the round trip to a quorum without the member.
	quorumMean, quorumDeviation time.Duration
	allowedLatency              time.Duration
}

// replicaSet is the Host's state for the five nodes that some of its groups share.
type replicaSet struct {
	host   *Host
	groups []*raftGroup
	// members are those of the first group, which is the same on all five nodes.
	members  [layout.ReplicaCount]layout.NodeID
	self     int
	links    [layout.ReplicaCount]link
	suspects memberMask
	// announced has the suspects and the condition of the last probes.
	announced probe
	// degraded has the members that a quorum suspects.
	degraded memberMask
	// unprovenTicks counts down from the replacement of a degraded leader.
	unprovenTicks int
	own           ownCondition
}

func (h *Host) joinReplicaSet(g *raftGroup) *replicaSet {
	index := slices.IndexFunc(h.sets, func(s *replicaSet) bool {
		return !slices.ContainsFunc(s.members[:], func(node layout.NodeID) bool { return g.FindMember(node) < 0 })
	})
	if index < 0 {
		index = len(h.sets)
		h.sets = append(h.sets, &replicaSet{host: h, members: g.Members, self: g.self})
	}
	s := h.sets[index]
	s.groups = append(s.groups, g)
	return s
}

func (s *replicaSet) findMember(node layout.NodeID) int { return slices.Index(s.members[:], node) }

func (s *replicaSet) getProbeTicks(member int) int {
	if s.own.isLeading || s.links[member].last.isLeading {
		return heartbeatTicks
	}
	return probeTicks
}

// getSilence returns the time from a member's last probe to this tick, without the time for which this node was paused.
func (s *replicaSet) getSilence(member int) time.Duration {
	l, tickTime := &s.links[member], s.host.tickAt.Add(-TickInterval)
	return min(tickTime.Sub(l.heardAt), time.Duration(s.host.tickCount-l.heardTick)*TickInterval)
}

// isSilent reports whether a member's last probe is too old to describe it.
func (s *replicaSet) isSilent(member int) bool {
	return member != s.self && (!s.links[member].isUp || s.getSilence(member) >= 2*probeTicks*TickInterval)
}

func (s *replicaSet) getLatency(member int) time.Duration {
	l, interval, silence := &s.links[member], time.Duration(s.getProbeTicks(member))*TickInterval, s.getSilence(member)
	if !l.isUp {
		return maxLatency
	}
	if l.last.holdTime > interval+TickInterval { // The member has not received this node's later probes.
		silence += l.last.holdTime
	}
	latency := l.roundTrip + l.loss.getLatency() + l.last.localDelay
	if l.last.loadAllowance > 0 { // At the start of an overload, these grow faster than the allowance.
		latency = max(latency-maxLoadAllowance, 0)
	}
	latency += max(silence-interval-s.getLoadAllowance(member), 0)
	return min(max(latency-l.last.workDelay, 0), maxLatency)
}

// updateAllowedLatency measures the fastest quorum that has this node and not the member excluded.
func (s *replicaSet) updateAllowedLatency(excluded int) {
	latencies, roundTrips := make([]time.Duration, 0, layout.ReplicaCount), make([]time.Duration, 0, layout.ReplicaCount)
	for member := range s.links {
		if member != s.self && member != excluded && !s.isSilent(member) {
			latencies, roundTrips = append(latencies, s.getLatency(member)+s.links[member].last.workDelay), append(roundTrips, s.links[member].roundTrip)
		}
	}
	const slowestIndex = quorumSize - 2
	l, latency := &s.links[excluded], maxLatency
	if len(latencies) > slowestIndex {
		slices.Sort(latencies)
		slices.Sort(roundTrips)
		latency = max(latencies[slowestIndex], s.getLocalDelay())
		if roundTrip := roundTrips[slowestIndex]; roundTrip < maxLatency { // A longer one is from an outage.
			l.quorumDeviation += ((roundTrip - l.quorumMean).Abs() - l.quorumDeviation) / smoothingTicks
			l.quorumMean += (roundTrip - l.quorumMean) / smoothingTicks
		}
	}
	l.allowedLatency = latencyFactor*max(latency, l.quorumMean) + deviationFactor*l.quorumDeviation + latencyMargin
}

func (s *replicaSet) tickDetector() {
	s.tickLossEstimates()
	for member := range s.links {
		l := &s.links[member]
		if member == s.self {
			continue
		}
		s.updateAllowedLatency(member)
		excess := s.getLatency(member) - l.allowedLatency
		if s.isUnprovenSuccessor(member) {
			s.observeSuccessor(excess)
			excess = min(excess, 0)
		}
		l.evidence = min(max(l.evidence+excess, 0), suspicionEvidence)
		switch l.evidence {
		case suspicionEvidence:
			s.suspects |= 1 << member
		case 0:
			s.suspects &^= 1 << member
		}
	}
	s.tickCondition()
	s.updateDegradedMembers()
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
			if s.links[suspect].last.isLeading {
				s.unprovenTicks = provingTicks
			}
			s.host.Logger.Warn("a quorum finds a node slow or silent", "peer", s.host.FormatNodes([]layout.NodeID{node}))
			for _, g := range s.groups {
				g.handleFailedMember(node)
			}
		}
	}
}

func (s *replicaSet) isDegraded(member int) bool { return s.degraded.contains(member) }

func (s *replicaSet) handlePeerDown(node layout.NodeID) {
	if member := s.findMember(node); member >= 0 {
		s.links[member].isUp = false
		for _, g := range s.groups {
			g.handleFailedMember(node)
		}
	}
}

// hasQuorumContact reports whether this node has lately heard from enough members for a quorum.
func (s *replicaSet) hasQuorumContact() bool {
	count := 0
	for member := range s.links {
		if member == s.self || s.host.tickCount-s.links[member].heardTick <= isolationTicks {
			count++
		}
	}
	return count >= quorumSize
}

// sendProbes sends those that are due, those that report a change, and at most one per tick along with other messages.
func (s *replicaSet) sendProbes(now time.Time) {
	report := probe{suspects: s.getAnnouncedSuspects(), condition: s.own.condition, isLeading: s.own.isLeading}
	hasChanged := report != s.announced
	s.announced = report
	for member := range s.links {
		l := &s.links[member]
		elapsedTicks, hasTraffic := s.host.tickCount-l.sentTick, l.hasTraffic
		l.hasTraffic = false
		if member != s.self && (hasChanged || elapsedTicks >= s.getProbeTicks(member) || (hasTraffic && elapsedTicks > 0)) {
			s.sendProbe(now, member, report)
		}
	}
}

func (s *replicaSet) sendProbe(now time.Time, member int, p probe) {
	l := &s.links[member]
	p.incarnation, p.sendTime, p.localDelay = s.host.incarnation, s.host.readClock(now), s.getLocalDelay()+l.loss.getLatency()
	p.workDelay, p.loadAllowance = s.host.workMeter.delay, s.getAnnouncedAllowance()
	if !l.echoArrival.IsZero() {
		p.echoIncarnation, p.echoTime, p.holdTime = l.last.incarnation, l.echoTime, now.Sub(l.echoArrival)
	}
	l.sentTick, l.isEchoed = s.host.tickCount, true
	l.echoTime, l.echoArrival = l.last.sendTime, l.heardAt
	s.host.Outbox.Send(message.Address{Node: s.members[member], Port: message.ReplicationPort}, encodeProbe(s.groups[0].ID, &p))
}

func (s *replicaSet) receiveProbe(now time.Time, from layout.NodeID, reader *codec.Reader) {
	p, l := decodeProbe(reader), &s.links[s.findMember(from)]
	isSameProcess := p.incarnation == l.last.incarnation
	if reader.Err() != nil || (isSameProcess && p.sendTime < l.last.sendTime) {
		return
	}
	if p.echoIncarnation == s.host.incarnation {
		l.roundTrip = max(time.Duration(s.host.readClock(now)-p.echoTime)*time.Microsecond-p.holdTime, 0)
	} else {
		l.roundTrip = maxLatency
	}
	if l.isEchoed || !isSameProcess {
		l.echoTime, l.echoArrival, l.isEchoed = p.sendTime, now, false
	}
	l.last, l.heardTick, l.heardAt, l.isUp = p, s.host.tickCount, now, true
	s.updateDegradedMembers()
}

func encodeProbe(group layout.GroupID, p *probe) []byte {
	return newPayload(message.Probe, group, 8, p.incarnation, p.sendTime, p.echoIncarnation, p.echoTime,
		uint64(p.holdTime), uint64(p.localDelay), uint64(p.workDelay), uint64(p.loadAllowance),
		uint64(p.suspects), uint64(p.condition), encodeBool(p.isLeading))
}

func decodeProbe(r *codec.Reader) probe {
	return probe{
		incarnation: r.ReadUint(), sendTime: r.ReadUint(), echoIncarnation: r.ReadUint(), echoTime: r.ReadUint(),
		holdTime: time.Duration(r.ReadUint()), localDelay: time.Duration(r.ReadUint()), workDelay: time.Duration(r.ReadUint()),
		loadAllowance: time.Duration(r.ReadUint()), suspects: memberMask(r.ReadUint8()), condition: condition(r.ReadUint8()), isLeading: r.ReadBool(),
	}
}

// syncTimer measures the duration of log writes, one at a time.
type syncTimer struct {
	// sequence is that of the write that started at startedAt, or 0.
	sequence  uint64
	startedAt time.Time
	// longest is the maximum of this tick, and delay is the result of the previous one.
	longest, delay time.Duration
}

// update runs at the end of each Flush of the Host.
func (t *syncTimer) update(now time.Time, sentSequence, syncedSequence uint64) {
	if t.sequence != 0 {
		t.longest = max(t.longest, now.Sub(t.startedAt))
	}
	if t.sequence <= syncedSequence {
		t.sequence = 0
	}
	if t.sequence == 0 && syncedSequence < sentSequence {
		t.sequence, t.startedAt = sentSequence, now
	}
}

// endTick counts a write twice, because a checkout needs two in sequence. Their waits for a busy loop do not count.
func (t *syncTimer) endTick(workDelay time.Duration) {
	t.longest, t.delay = 0, max(2*t.longest-workDelay, 0)
}
