package http2

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// StartProbe implements protocol.Stream with a PING, whose answer follows any RST_STREAM that the client has sent by now.
func (st *stream) StartProbe() {
	s := st.session
	if s.isInReceive && s.sentProbeNumber > s.probeNumberAtReceive { // Clients take thousands of PINGs for a flood.
		st.probeNumber = s.sentProbeNumber
		return
	}
	s.sentProbeNumber++
	st.probeNumber = s.sentProbeNumber
	if !st.isClosed {
		s.sendProbe()
	}
}

// StartProbe starts a probe for all streams, and returns its number. It returns 0 if the Session has finished.
func (s *Session) StartProbe() uint64 {
	if s.GetState().IsFinished {
		return 0
	}
	s.sentProbeNumber++
	s.sendProbe()
	return s.sentProbeNumber
}

// IsProbeAnswered reports whether all frames that the client sent before it saw the probe have been received.
func (s *Session) IsProbeAnswered(number uint64) bool { return s.answeredProbeNumber >= number }

func (s *Session) sendProbe() {
	s.flood.creditFrames(1)
	s.sendFrame(pingFrame, 0, 0, binary.BigEndian.AppendUint64(nil, s.sentProbeNumber))
}

// GetProbeState implements protocol.Stream.
func (st *stream) GetProbeState() protocol.ProbeState {
	if !st.session.IsProbeAnswered(st.probeNumber) {
		return protocol.ProbeAwaitsInput
	}
	return protocol.ProbeFinished
}

func (s *Session) receiveProbeAnswer(payload []byte) {
	if number := binary.BigEndian.Uint64(payload); number <= s.sentProbeNumber {
		s.answeredProbeNumber = max(s.answeredProbeNumber, number)
	}
}
