// Package grouptime supplies the timestamps that a group stores.
//
// A MajorityClock is the latest time that the wall clocks of a majority of the members have reached, so a minority of wrong
// clocks cannot advance it. A Source never returns less than the time in the group's log, so no clock can set it back.
package grouptime

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	readingInterval = time.Second
	// queryInterval replaces readingInterval until a majority is known.
	queryInterval = 50 * time.Millisecond
	// retainedReadingCount readings of a member are compared, because one that was delayed looks like a slow clock.
	retainedReadingCount = 3
)

// memberClock has the latest readings of one wall clock, as offsets: Unix microseconds less MajorityClock.getUptime.
type memberClock struct {
	offsets      [retainedReadingCount]int64
	readingCount int
}

func (m *memberClock) addOffset(offset int64) {
	m.offsets[m.readingCount%retainedReadingCount] = offset
	m.readingCount++
}

// getOffset is a lower bound, since a reading takes time to arrive.
func (m *memberClock) getOffset() int64 {
	return slices.Max(m.offsets[:min(m.readingCount, retainedReadingCount)])
}

// MajorityClock is one replica's estimate. Followers keep theirs current too, so that a new leader need not wait for it.
// Between readings, and while a member is down, the local monotonic clock advances the estimate.
type MajorityClock struct {
	group  *layout.Group
	outbox message.Outbox
	// members is indexed as group.Members.
	members           []memberClock
	startedAt, sendAt time.Time
	offset            int64
	isKnown           bool
}

// NewMajorityClock returns the clock of the replica of group that sends through outbox.
func NewMajorityClock(group *layout.Group, outbox message.Outbox) *MajorityClock {
	return &MajorityClock{group: group, outbox: outbox, members: make([]memberClock, len(group.Members))}
}

// IsKnown reports whether a majority has sent a reading since this process started.
func (c *MajorityClock) IsKnown() bool { return c.isKnown }

// GetTime returns Unix milliseconds, and requires IsKnown. The result decreases if a majority sets its clocks back.
func (c *MajorityClock) GetTime(now time.Time) int64 { return (c.getUptime(now) + c.offset) / 1000 }

// getUptime returns monotonic microseconds.
func (c *MajorityClock) getUptime(now time.Time) int64 { return now.Sub(c.startedAt).Microseconds() }

// Flush sends this member's reading when it is due. Its result is as for message.Actor.
func (c *MajorityClock) Flush(now time.Time) (wakeAt time.Time) {
	if now.Before(c.sendAt) {
		return c.sendAt
	}
	for _, node := range c.group.Members {
		if node == c.outbox.Self.Node {
			c.addReading(now, node, now.UnixMicro())
		} else {
			c.sendReading(now, node, !c.isKnown)
		}
	}
	c.sendAt = now.Add(queryInterval)
	if c.isKnown {
		c.sendAt = now.Add(readingInterval)
	}
	return c.sendAt
}

func (c *MajorityClock) sendReading(now time.Time, to layout.NodeID, needsReply bool) {
	payload := codec.AppendBool(codec.AppendInt([]byte{byte(message.ClockReading)}, now.UnixMicro()), needsReply)
	c.outbox.Send(message.Address{Node: to, Port: c.outbox.Self.Port}, payload)
}

// ReceiveReading takes the rest of a message.ClockReading.
func (c *MajorityClock) ReceiveReading(now time.Time, from layout.NodeID, reader *codec.Reader) {
	unixMicroseconds, needsReply := reader.ReadInt(), reader.ReadBool()
	if reader.Err() != nil || c.group.FindMember(from) < 0 {
		return
	}
	c.addReading(now, from, unixMicroseconds)
	if needsReply {
		c.sendReading(now, from, false)
	}
}

func (c *MajorityClock) addReading(now time.Time, node layout.NodeID, unixMicroseconds int64) {
	if c.startedAt.IsZero() {
		c.startedAt = now
	}
	c.members[c.group.FindMember(node)].addOffset(unixMicroseconds - c.getUptime(now))
	offsets := make([]int64, 0, layout.ReplicaCount)
	for i := range c.members {
		if member := &c.members[i]; member.readingCount > 0 {
			offsets = append(offsets, member.getOffset())
		}
	}
	if majority := len(c.members)/2 + 1; len(offsets) >= majority {
		slices.Sort(offsets)
		c.offset, c.isKnown = offsets[len(offsets)-majority], true
		if failpoint.Active == failpoint.TrustFastestClock {
			c.offset = slices.Max(offsets)
		}
	}
}
