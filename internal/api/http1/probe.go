package http1

import "heathmoor.example/checkoutdb/internal/api/protocol"

// StartProbe implements protocol.Stream with the first byte of the response, which a closed socket answers with a reset.
// The absence of a FIN proves nothing: it can be lost, or wait behind pipelined requests.
func (s *Session) StartProbe() {
	if s.phase != finished && s.earlySize == 0 {
		s.sendEarlyByte()
	}
}

// RepeatProbe sends one more byte like StartProbe. It returns false if no request awaits its response, or no constant byte is left.
func (s *Session) RepeatProbe() bool {
	canProbe := s.phase == responding && s.receiver != nil && s.earlySize < len(responseVersion)
	if canProbe {
		s.sendEarlyByte()
	}
	return canProbe
}

func (s *Session) sendEarlyByte() {
	if s.earlySize < len(responseVersion) {
		s.output.SetOutput(append(s.output.GetOutput(), responseVersion[s.earlySize]))
		s.earlySize++
	}
}

// GetProbeState implements protocol.Stream.
func (s *Session) GetProbeState() protocol.ProbeState { return protocol.ProbeAwaitsDelivery }
