// Package grouptime supplies the timestamps that a group stores.
//
// A group's time is the latest that the wall clocks of a majority of its members have reached, so a minority of wrong clocks
// cannot move it. A MajorityClock estimates that time for timestamps, and bounds it from both sides for the decisions that
// depend on it. A Source never returns less than the time in the group's log.
package grouptime

import (
	"math"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	readingInterval = time.Second
	// queryInterval replaces readingInterval until a majority is known, and confirmationInterval while a decision waits.
	queryInterval        = 50 * time.Millisecond
	confirmationInterval = 20 * time.Millisecond
	// MaxLead bounds how far an estimate exceeds the confirmed time. A timestamp that is further ahead of the group's time
	// therefore proves that a majority of the clocks has been set back.
	MaxLead = 3 * time.Second
	// Two clocks agree within maxAgreementError. Beyond maxTimestampError, timestamps are unfit to start a hold.
	maxAgreementError = 100 * time.Millisecond
	maxTimestampError = time.Second

	majority = layout.ReplicaCount/2 + 1
)

// MajorityClock is one replica's view of the group's time. Followers keep theirs current too, so that a new leader need not
// wait for it. Its methods take and return Unix milliseconds, and all but IsKnown, Flush and ReceiveReading require IsKnown.
type MajorityClock struct {
	group  *layout.Group
	outbox message.Outbox
	// members is indexed as group.Members.
	members [layout.ReplicaCount]memberClock
	// unheard stands for each member without a reading, after inferUnheardMembers.
	unheard           memberClock
	startedAt, sentAt time.Time
	// needsConfirmation means that a decision has waited for newer readings since sentAt.
	needsConfirmation bool

	// The last reading has set the remaining fields, in microseconds. The local monotonic clock advances the offsets.
	offset, upperOffset int64
	// confirmedTime depends on no single monotonic clock. A majority's readings were sent after the uptime confirmedAt.
	confirmedTime, confirmedAt int64
	isKnown, isAmbiguous       bool
}

// NewMajorityClock returns the clock of the replica of group that sends through outbox.
func NewMajorityClock(group *layout.Group, outbox message.Outbox) *MajorityClock {
	return &MajorityClock{group: group, outbox: outbox}
}

// IsKnown reports whether a majority has sent a reading since this process started.
func (c *MajorityClock) IsKnown() bool { return c.isKnown }

// GetTime returns the estimate, which decreases if a majority sets its clocks back.
func (c *MajorityClock) GetTime(now time.Time) int64 {
	return min(c.getUptime(now)+c.offset, c.confirmedTime+MaxLead.Microseconds()) / 1000
}

// GetUpperBound returns a time that the group's has not exceeded.
func (c *MajorityClock) GetUpperBound(now time.Time) int64 {
	return (c.getUptime(now) + c.upperOffset) / 1000
}

// ConfirmTime returns timestamp if the members' readings prove that the group's time has reached it. Otherwise it returns
// the latest time that they prove, and the next Flush asks for newer ones.
func (c *MajorityClock) ConfirmTime(timestamp int64) int64 {
	confirmed := c.confirmedTime / 1000
	c.needsConfirmation = c.needsConfirmation || confirmed < timestamp
	return min(confirmed, timestamp)
}

// IsAmbiguous reports whether the estimate lags two clocks that agree, which an unheard member could make a majority.
func (c *MajorityClock) IsAmbiguous() bool { return c.isAmbiguous }

// IsAccurate is false while GetTime may be far behind the group's time.
func (c *MajorityClock) IsAccurate(now time.Time) bool { return c.IsRecent(now) && !c.isAmbiguous }

// IsRecent is false while the readings are so old that MaxLead can hold GetTime back, or lack the round trips of
// GetUpperBound. The next Flush then asks for newer ones.
func (c *MajorityClock) IsRecent(now time.Time) bool {
	isRecent := c.getUptime(now)-c.confirmedAt < MaxLead.Microseconds()
	c.needsConfirmation = c.needsConfirmation || !isRecent
	return isRecent
}

// isBehind reports whether the round trips that have ended after since prove a majority to be before timestamp.
func (c *MajorityClock) isBehind(now, since time.Time, timestamp int64) bool {
	offset, behindCount := 1000*timestamp-c.getUptime(now), 0
	for i := range c.members {
		if m := &c.members[i]; m.readingCount > 0 && m.heardAt >= c.getUptime(since) && m.upper < offset {
			behindCount++
		}
	}
	return behindCount >= majority
}

// getUptime returns monotonic microseconds.
func (c *MajorityClock) getUptime(now time.Time) int64 { return now.Sub(c.startedAt).Microseconds() }

func (c *MajorityClock) getProcessTime(now time.Time) processTime {
	if c.startedAt.IsZero() {
		c.startedAt = now
	}
	return processTime{c.startedAt.UnixMicro(), c.getUptime(now)}
}

// Flush sends this member's reading when it is due. Its result is as for message.Actor.
func (c *MajorityClock) Flush(now time.Time) (wakeAt time.Time) {
	interval := readingInterval
	if !c.isKnown {
		interval = queryInterval
	} else if c.needsConfirmation {
		interval = confirmationInterval
	}
	if sendAt := c.sentAt.Add(interval); now.Before(sendAt) {
		return sendAt
	}
	c.update(now)
	for i, node := range c.group.Members {
		if node != c.outbox.Self.Node {
			c.sendReading(now, i, interval < readingInterval)
		}
	}
	c.sentAt, c.needsConfirmation = now, false
	return now.Add(interval)
}

func (c *MajorityClock) sendReading(now time.Time, memberIndex int, needsReply bool) {
	payload := codec.AppendBool(codec.AppendInt([]byte{byte(message.ClockReading)}, now.UnixMicro()), needsReply)
	if c.outbox.VersionGate.Allows(version.Second) {
		local, m := c.getProcessTime(now), &c.members[memberIndex]
		payload = processTime{m.process.startedAt, m.process.uptime + local.uptime - m.heardAt}.append(local.append(payload))
	}
	c.outbox.Send(message.Address{Node: c.group.Members[memberIndex], Port: c.outbox.Self.Port}, payload)
}

// ReceiveReading takes the rest of a message.ClockReading.
func (c *MajorityClock) ReceiveReading(now time.Time, from layout.NodeID, reader *codec.Reader) {
	r, memberIndex := readReading(reader), c.group.FindMember(from)
	if reader.Err() != nil || memberIndex < 0 {
		return
	}
	c.addReading(c.getProcessTime(now), &c.members[memberIndex], &r)
	c.update(now)
	if r.needsReply {
		c.sendReading(now, memberIndex, false)
	}
}

func (c *MajorityClock) addReading(local processTime, m *memberClock, r *reading) {
	m.addReading(local, r)
	for i := range c.members {
		if peer := &c.members[i]; peer.readingCount > 0 {
			m.peerElapsed[i] = peer.elapsed + m.heardAt - peer.heardAt
		}
	}
}

// inferUnheardMembers takes the time in the log. An earlier leader has confirmed it but for MaxLead, perhaps by members that
// this process has never heard.
func (c *MajorityClock) inferUnheardMembers(now time.Time, logged int64) {
	c.unheard = memberClock{}
	c.addReading(c.getProcessTime(now), &c.unheard, &reading{unixTime: 1000*logged - MaxLead.Microseconds()})
	c.update(now)
}

// update reads the local wall clock, and combines all members' readings.
func (c *MajorityClock) update(now time.Time) {
	local := c.getProcessTime(now)
	if ownIndex := c.group.FindMember(c.outbox.Self.Node); ownIndex >= 0 {
		c.addReading(local, &c.members[ownIndex], &reading{unixTime: now.UnixMicro(), sender: local, receiver: local})
	}
	var lowers, uppers, confirmedTimes, sendTimes memberValues
	addMember := func(m *memberClock) {
		lowers.add(m.lower)
		uppers.add(m.getUpperEstimate())
		confirmedTimes.add(m.unixTime + min(c.confirmElapsed(m), local.uptime-m.heardAt))
	}
	boundedCount := 0
	for i := range c.members {
		if m := &c.members[i]; m.readingCount > 0 {
			addMember(m)
			sendTime := m.unixTime - m.getUpperEstimate() // heardAt would let a reading that was buffered look new.
			if m.upper == unbounded && m.process.startedAt != 0 && c.outbox.VersionGate.Allows(version.Second) {
				sendTime = -MaxLead.Microseconds() // Its age is unknown, and a query gets one with a round trip.
			} else {
				boundedCount++
			}
			sendTimes.add(sendTime)
		}
	}
	if c.isKnown = lowers.count >= majority; !c.isKnown {
		return
	}
	// If the two highest clocks agree, either both are fast or the others are slow. Only a further member's round trip could tell.
	agreed := offsetBounds{math.MinInt64, math.MinInt64}
	if boundedCount < layout.ReplicaCount && lowers.getHighest(1) <= uppers.getHighest(2)+maxAgreementError.Microseconds() {
		agreed = offsetBounds{lowers.getHighest(2), uppers.getHighest(2)}
	}
	for lowers.count < layout.ReplicaCount && c.unheard.readingCount > 0 {
		addMember(&c.unheard)
	}
	lower, upper := lowers.getHighest(majority), uppers.getHighest(majority)
	c.offset, c.upperOffset, c.isAmbiguous = lower, max(upper, agreed.upper), agreed.lower > upper+maxTimestampError.Microseconds()
	c.confirmedTime, c.confirmedAt = confirmedTimes.getHighest(majority), sendTimes.getHighest(majority)
	if own := now.UnixMicro() - local.uptime; lower < own && own <= upper {
		c.offset = own // The lower bound lags by the links' delay.
	}
	if failpoint.Active == failpoint.TrustFastestClock {
		c.offset, c.upperOffset, c.confirmedTime = lowers.getHighest(1), uppers.getHighest(1), confirmedTimes.getHighest(1)
	}
}

// confirmElapsed returns the time that a majority's monotonic clocks have measured since the latest reading of m.
func (c *MajorityClock) confirmElapsed(m *memberClock) int64 {
	var elapsed memberValues
	for i := range c.members {
		elapsed.add(c.members[i].elapsed - m.peerElapsed[i])
	}
	return max(elapsed.getHighest(majority), 0)
}

// memberValues has at most one value per member.
type memberValues struct {
	values [layout.ReplicaCount]int64
	count  int
}

func (v *memberValues) add(value int64) {
	v.values[v.count] = value
	v.count++
}

// getHighest returns the value that rank of them reach.
func (v *memberValues) getHighest(rank int) int64 {
	slices.Sort(v.values[:v.count])
	return v.values[v.count-rank]
}
