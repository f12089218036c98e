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
