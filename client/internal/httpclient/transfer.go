package httpclient

import (
	"encoding/binary"
	"time"
)

// markerFlag distinguishes a marker's payload from a send time.
const markerFlag = 1 << 63

// transferMarkers are numbered PING frames, one after each frame of a transfer's body. The socket's buffer would
// otherwise hide how much the server has received.
type transferMarkers struct {
	sent, acknowledged uint64
	// swept is acknowledged as of the previous sweep.
	swept          uint64
	acknowledgedAt time.Duration
}

func (m *transferMarkers) encodeNext() (payload [8]byte) {
	m.sent++
	binary.BigEndian.PutUint64(payload[:], markerFlag|m.sent)
	return payload
}

// observeAcknowledgment reports whether payload is that of a marker.
func (m *transferMarkers) observeAcknowledgment(payload [8]byte, now time.Duration) bool {
	value := binary.BigEndian.Uint64(payload[:])
	if value&markerFlag == 0 {
		return false
	}
	m.acknowledged, m.acknowledgedAt = value&^markerFlag, now
	return true
}

// updateProgress ignores the markers behind e, so that other requests cannot keep an unanswered one alive.
func (m *transferMarkers) updateProgress(e *Exchange) {
	if e.lastMarker > m.swept {
		e.progressAt = max(e.progressAt, m.acknowledgedAt)
	}
}

// backlogProbe tells a missing response from one that waits behind others on a slow link. The acknowledgment of a PING
// follows all that the server has sent before.
type backlogProbe struct {
	// sentAt and lastAcknowledged are the send times of the last PING and of the last acknowledged one, markers aside.
	sentAt, lastAcknowledged time.Duration
	isPingDue                bool
}

// deferTimeout reports whether deadline has passed, but a response that was sent by then can still be in transit.
func (p *backlogProbe) deferTimeout(now, deadline time.Duration) bool {
	if now < deadline || p.lastAcknowledged >= deadline {
		return false
	}
	p.isPingDue = p.isPingDue || p.sentAt < deadline
	return true
}
