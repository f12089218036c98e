package http1

import "heathmoor.example/checkoutdb/internal/api/protocol"

// StartProbe implements protocol.Stream. A client leaves by closing, which the socket's state shows, unless the FIN waits
// behind pipelined requests for which the socket had no room.
func (s *Session) StartProbe() {
	if s.wasInputFull && s.phase != finished {
		s.sendVersion()
	}
}

// GetProbeState implements protocol.Stream.
func (s *Session) GetProbeState() protocol.ProbeState {
	if s.hasSentVersion {
		return protocol.ProbeAwaitsDelivery
	}
	return protocol.ProbeFinished
}

// sendVersion sends the constant start of the response early. A closed socket answers it with a reset.
func (s *Session) sendVersion() {
	if !s.hasSentVersion {
		s.hasSentVersion = true
		s.output.SetOutput(append(s.output.GetOutput(), responseVersion...))
	}
}
