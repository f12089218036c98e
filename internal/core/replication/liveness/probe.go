package liveness

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// HeartbeatTicks is the interval of an idle leader's heartbeats, and of the probes to and from a leader.
	HeartbeatTicks = 2
	// probeTicks is the longest interval between two probes.
	probeTicks = 3
)

// minSilence is the time without a probe that shows that one is missing.
const minSilence = 2 * probeTicks * TickInterval

// Probe is the content of a message.Probe. Its times are readings of a node's own clock, in microseconds.
type Probe struct {
	incarnation uint64
	sendTime    uint64
	// echoTime is the sendTime of one of the receiver's probes, which arrived holdTime before this one was sent.
	echoIncarnation, echoTime uint64
	holdTime                  time.Duration
	// localDelay is the sender's wait for its own disk or replicas, plus the latency of the segments that it loses.
	localDelay time.Duration
	// loadAllowance is the latency that its own work explains.
	loadAllowance time.Duration
	suspects      layout.MemberSet
	condition     Condition
	isLeading     bool
	leaderRank    uint8
	// ExternalDelay is the latency that no load explains, or 0. Append and ReadProbe omit it, because it needs version.Second.
	ExternalDelay time.Duration
}

// link is the state for one other member of a replica set.
type link struct {
	// last is the latest probe from the member, which arrived at heardTick.
	last      Probe
	heardTick int
	heardAt   time.Time
	// isUp is false from the end of the member's process until a probe arrives.
	isUp      bool
	roundTrip time.Duration
	// unechoedTime is for how long the member has sent probes without receiving one.
	unechoedTime time.Duration
	loss         lossEstimate
	outage       outage
	// queueDelay is a decaying maximum of Sensors.MeasureQueueDelay, as of queueMeasuredAt.
	queueDelay      time.Duration
	queueMeasuredAt time.Time
	// The next probe echoes echoTime, which arrived at echoArrival. It is the first that arrived since the previous
	// probe, which has waited the longest, or else the latest.
	echoTime    uint64
	echoArrival time.Time
	isEchoed    bool
	sentTick    int
	// hasTraffic means that a probe would share a socket write with other messages.
	hasTraffic bool
}

func (d *Detector) getProbeTicks(member int) int {
	if d.own.isLeading || d.links[member].last.isLeading {
		return HeartbeatTicks
	}
	return probeTicks
}

// SendProbes sends those that are due, those that report a change, and at most one per tick along with other messages.
func (d *Detector) SendProbes(now time.Time) {
	report := Probe{suspects: d.getAnnouncedSuspects(), condition: d.own.condition, isLeading: d.own.isLeading}
	hasChanged := report != d.announced
	d.announced = report
	for member := range d.links {
		l := &d.links[member]
		elapsedTicks, hasTraffic := d.monitor.tickCount-l.sentTick, l.hasTraffic
		l.hasTraffic = false
		if member != d.self && (hasChanged || elapsedTicks >= d.getProbeTicks(member) || (hasTraffic && elapsedTicks > 0)) {
			d.sendProbe(now, member, report)
		}
	}
}

func (d *Detector) sendProbe(now time.Time, member int, p Probe) {
	l := &d.links[member]
	p.incarnation, p.sendTime, p.localDelay = d.monitor.incarnation, d.monitor.readClock(now), d.getLocalDelay()+d.getAnnouncedLossLatency(member)
	p.loadAllowance, p.leaderRank, p.ExternalDelay = d.monitor.load.allowance, d.leaderRank, d.getAnnouncedExternalDelay(now, member)
	if !l.echoArrival.IsZero() {
		p.echoIncarnation, p.echoTime, p.holdTime = l.last.incarnation, l.echoTime, now.Sub(l.echoArrival)
	}
	l.sentTick, l.isEchoed = d.monitor.tickCount, true
	l.echoTime, l.echoArrival = l.last.sendTime, l.heardAt
	d.set.SendProbe(member, p)
}

// ReceiveProbe ignores a probe that a later one has overtaken.
func (d *Detector) ReceiveProbe(now time.Time, member int, p Probe) {
	l := &d.links[member]
	isSameProcess := p.incarnation == l.last.incarnation
	if isSameProcess && p.sendTime < l.last.sendTime {
		return
	}
	if !isSameProcess && l.isUp { // A machine that reboots resets no connection.
		d.ObserveProcessEnd(member)
	}
	l.outage.observeGap(l.heardAt, now, d.loadAllowances[member])
	l.unechoedTime += now.Sub(l.heardAt)
	if now.Sub(l.heardAt) >= minSilence { // An outage has ended.
		l.unechoedTime = 0
	}
	if p.echoIncarnation == d.monitor.incarnation {
		l.roundTrip = max(time.Duration(d.monitor.readClock(now)-p.echoTime)*time.Microsecond-p.holdTime, 0)
		l.unechoedTime = min(l.unechoedTime, p.holdTime)
	}
	if l.isEchoed || !isSameProcess {
		l.echoTime, l.echoArrival, l.isEchoed = p.sendTime, now, false
	}
	if p.loadAllowance > saturationAllowance && l.last.loadAllowance <= saturationAllowance && !d.IsDegraded(member) {
		d.addEvidence(member, -suspicionEvidence) // The news of an overload arrives after its first delays.
	}
	if l.heardAt.IsZero() { // The member has started later than this node, or was not yet connected.
		d.addEvidence(member, -suspicionEvidence)
	}
	l.last, l.heardTick, l.heardAt, l.isUp = p, d.monitor.tickCount, now, true
	d.updateDegradedMembers()
}

// ObserveProcessEnd makes member silent until its next probe.
func (d *Detector) ObserveProcessEnd(member int) {
	d.links[member].isUp = false
	d.set.HandleProcessEnd(member)
}

// ObserveSend lets the next probe to member share a socket write with the message that was just sent.
func (d *Detector) ObserveSend(member int) { d.links[member].hasTraffic = true }

// IsUp reports whether member has sent a probe since its process was last seen to end.
func (d *Detector) IsUp(member int) bool { return d.links[member].isUp }

// IsHeardBy reports whether a member's probes have echoed one of this node's within maxDelay.
func (d *Detector) IsHeardBy(member int, maxDelay time.Duration) bool {
	return member == d.self || d.links[member].unechoedTime <= maxDelay
}

// CountSilentTicks returns the Monitor's ticks since the last probe of member.
func (d *Detector) CountSilentTicks(member int) int {
	return d.monitor.tickCount - d.links[member].heardTick
}

// Append appends the encoding of p.
func (p *Probe) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{
		p.incarnation, p.sendTime, p.echoIncarnation, p.echoTime, uint64(p.holdTime), uint64(p.localDelay), uint64(p.loadAllowance),
		uint64(p.suspects), uint64(p.condition),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	return codec.AppendUint(codec.AppendBool(buffer, p.isLeading), uint64(p.leaderRank))
}

// ReadProbe reads a value written by Probe.Append.
func ReadProbe(r *codec.Reader) Probe {
	return Probe{
		incarnation: r.ReadUint(), sendTime: r.ReadUint(), echoIncarnation: r.ReadUint(), echoTime: r.ReadUint(),
		holdTime: time.Duration(r.ReadUint()), localDelay: time.Duration(r.ReadUint()), loadAllowance: time.Duration(r.ReadUint()),
		suspects: layout.MemberSet(r.ReadUint8()), condition: Condition(r.ReadUint8()), isLeading: r.ReadBool(), leaderRank: r.ReadUint8(),
	}
}
