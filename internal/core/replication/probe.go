package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// probeTicks is the longest interval between two probes. It is heartbeatTicks to and from a leader.
const probeTicks = 3

// minSilence is the time without a probe that shows that one is missing.
const minSilence = 2 * probeTicks * TickInterval

// probe is the content of a message.Probe. Its times are readings of a node's own clock, in microseconds.
type probe struct {
	incarnation uint64
	sendTime    uint64
	// echoTime is the sendTime of one of the receiver's probes, which arrived holdTime before this one was sent.
	echoIncarnation, echoTime uint64
	holdTime                  time.Duration
	// localDelay is the sender's wait for its own disk or replicas, plus the latency of the segments that it loses.
	localDelay time.Duration
	// loadAllowance is the latency that its own work explains.
	loadAllowance time.Duration
	suspects      memberMask
	condition     condition
	isLeading     bool
	// leaderRank is the sender's own element of LeaderRanks, which is the same in all groups of a set.
	leaderRank uint8
}

// link is the state for one other member of a replicaSet.
type link struct {
	// last is the latest probe from the member, which arrived at heardTick.
	last      probe
	heardTick int
	heardAt   time.Time
	// messageTick is when any other message last arrived.
	messageTick int
	// isUp is false from the end of the member's process until a probe arrives.
	isUp      bool
	roundTrip time.Duration
	// unechoedTime is for how long the member has sent probes without receiving one.
	unechoedTime time.Duration
	loss         lossEstimate
	// The next probe echoes echoTime, which arrived at echoArrival. It is the first that arrived since the previous
	// probe, which has waited the longest, or else the latest.
	echoTime    uint64
	echoArrival time.Time
	isEchoed    bool
	sentTick    int
	// hasTraffic means that a probe would share a socket write with other messages.
	hasTraffic bool
}

func (s *replicaSet) getProbeTicks(member int) int {
	if s.own.isLeading || s.links[member].last.isLeading {
		return heartbeatTicks
	}
	return probeTicks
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
	p.loadAllowance, p.leaderRank = s.host.loadMeter.allowance, s.groups[0].LeaderRanks[s.self]
	if !l.echoArrival.IsZero() {
		p.echoIncarnation, p.echoTime, p.holdTime = l.last.incarnation, l.echoTime, now.Sub(l.echoArrival)
	}
	l.sentTick, l.isEchoed = s.host.tickCount, true
	l.echoTime, l.echoArrival = l.last.sendTime, l.heardAt
	s.host.Outbox.Send(message.Address{Node: s.members[member], Port: message.ReplicationPort}, encodeProbe(s.groups[0].ID, &p))
}

func (s *replicaSet) receiveProbe(now time.Time, from layout.NodeID, reader *codec.Reader) {
	member := s.findMember(from)
	p, l := decodeProbe(reader), &s.links[member]
	isSameProcess := p.incarnation == l.last.incarnation
	if reader.Err() != nil || (isSameProcess && p.sendTime < l.last.sendTime) {
		return
	}
	if !isSameProcess && l.isUp { // A machine that reboots resets no connection.
		s.handlePeerDown(from)
	}
	l.unechoedTime += now.Sub(l.heardAt)
	if now.Sub(l.heardAt) >= minSilence { // An outage has ended.
		l.unechoedTime = 0
	}
	if p.echoIncarnation == s.host.incarnation {
		l.roundTrip = max(time.Duration(s.host.readClock(now)-p.echoTime)*time.Microsecond-p.holdTime, 0)
		l.unechoedTime = min(l.unechoedTime, p.holdTime)
	}
	if l.isEchoed || !isSameProcess {
		l.echoTime, l.echoArrival, l.isEchoed = p.sendTime, now, false
	}
	if p.loadAllowance > saturationAllowance && l.last.loadAllowance <= saturationAllowance && !s.isDegraded(member) {
		s.addEvidence(member, -suspicionEvidence) // The news of an overload arrives after its first delays.
	}
	l.last, l.heardTick, l.heardAt, l.isUp = p, s.host.tickCount, now, true
	s.updateDegradedMembers()
}

func encodeProbe(group layout.GroupID, p *probe) []byte {
	return newPayload(message.Probe, group, 8, p.incarnation, p.sendTime, p.echoIncarnation, p.echoTime,
		uint64(p.holdTime), uint64(p.localDelay), uint64(p.loadAllowance),
		uint64(p.suspects), uint64(p.condition), encodeBool(p.isLeading), uint64(p.leaderRank))
}

func decodeProbe(r *codec.Reader) probe {
	return probe{
		incarnation: r.ReadUint(), sendTime: r.ReadUint(), echoIncarnation: r.ReadUint(), echoTime: r.ReadUint(),
		holdTime: time.Duration(r.ReadUint()), localDelay: time.Duration(r.ReadUint()),
		loadAllowance: time.Duration(r.ReadUint()), suspects: memberMask(r.ReadUint8()), condition: condition(r.ReadUint8()), isLeading: r.ReadBool(),
		leaderRank: r.ReadUint8(),
	}
}
