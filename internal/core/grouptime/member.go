package grouptime

import (
	"math"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// All times in this file are microseconds. An offset is a wall clock's Unix time less the local uptime.

// retainedReadingCount readings of a member are combined, because one that was delayed gives wide bounds.
const retainedReadingCount = 3

// processTime is a reading of one process's monotonic clock. startedAt identifies the process, and is 0 if that is unknown.
type processTime struct{ startedAt, uptime int64 }

func (p processTime) append(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, p.startedAt), p.uptime)
}

// reading is a message.ClockReading. Before version.Second it has no processTime.
type reading struct {
	unixTime   int64
	needsReply bool
	// sender is exact. receiver is a lower bound of the receiver's uptime at the same instant.
	sender, receiver processTime
}

func readReading(reader *codec.Reader) reading {
	r := reading{unixTime: reader.ReadInt(), needsReply: reader.ReadBool()}
	if reader.HasMore() {
		r.sender, r.receiver = processTime{reader.ReadInt(), reader.ReadInt()}, processTime{reader.ReadInt(), reader.ReadInt()}
	}
	return r
}

// offsetBounds contains an offset. upper is unbounded without a round trip.
type offsetBounds struct{ lower, upper int64 }

const unbounded = math.MaxInt64

// memberClock has the latest readings of one member.
type memberClock struct {
	// recent has the bounds from single readings, newest first, and offsetBounds their intersection.
	recent [retainedReadingCount]offsetBounds
	offsetBounds
	readingCount int
	// unixTime and process are from the latest reading, which arrived at the local uptime heardAt.
	unixTime, heardAt int64
	process           processTime
	// elapsed is what this member's monotonic clock has measured from its first reading to its latest.
	elapsed int64
	// peerElapsed has each member's elapsed, extrapolated to heardAt.
	peerElapsed [layout.ReplicaCount]int64
}

// addReading ignores a reading that a later one has overtaken.
func (m *memberClock) addReading(local processTime, r *reading) {
	switch {
	case m.readingCount == 0:
	case r.sender.startedAt == 0 || m.process.startedAt == 0:
		m.elapsed += local.uptime - m.heardAt
	case r.sender.startedAt != m.process.startedAt: // Only its wall clock spans a restart.
		m.elapsed += max(min(local.uptime-m.heardAt, r.unixTime-m.unixTime), 0)
	case r.sender.uptime < m.process.uptime:
		return
	default:
		m.elapsed += r.sender.uptime - m.process.uptime
	}
	m.unixTime, m.heardAt, m.process = r.unixTime, local.uptime, r.sender
	m.offsetBounds = offsetBounds{r.unixTime - local.uptime, unbounded}
	if r.receiver.startedAt == local.startedAt && r.receiver.uptime <= local.uptime {
		m.upper = r.unixTime - r.receiver.uptime
	}
	copy(m.recent[1:], m.recent[:])
	m.recent[0], m.readingCount = m.offsetBounds, min(m.readingCount+1, retainedReadingCount)
	for _, earlier := range m.recent[1:m.readingCount] {
		if earlier.lower > m.upper || earlier.upper < m.lower { // One of the two clocks has been set since.
			break
		}
		m.offsetBounds = offsetBounds{max(m.lower, earlier.lower), min(m.upper, earlier.upper)}
	}
}

// getUpperEstimate presumes that a reading without a round trip took no time.
func (m *memberClock) getUpperEstimate() int64 {
	if m.upper == unbounded {
		return m.lower
	}
	return m.upper
}
