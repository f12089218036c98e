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
		s.flood.creditFrames(1)
		s.sendFrame(pingFrame, 0, 0, binary.BigEndian.AppendUint64(nil, st.probeNumber))
	}
}

// GetProbeState implements protocol.Stream.
func (st *stream) GetProbeState() protocol.ProbeState {
	if st.session.answeredProbeNumber < st.probeNumber {
		return protocol.ProbeAwaitsInput
	}
	return protocol.ProbeFinished
}

func (s *Session) receiveProbeAnswer(payload []byte) {
	if number := binary.BigEndian.Uint64(payload); number <= s.sentProbeNumber {
		s.answeredProbeNumber = max(s.answeredProbeNumber, number)
	}
}
