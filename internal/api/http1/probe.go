package http1

import "heathmoor.example/checkoutdb/internal/api/protocol"

// StartProbe implements protocol.Stream with the first byte of the response, which a closed socket answers with a reset.
// The absence of a FIN proves nothing: it can be lost, or wait behind pipelined requests.
func (s *Session) StartProbe() {
	if s.phase != finished && s.earlySize == 0 {
		s.output.SetOutput(append(s.output.GetOutput(), responseVersion[0]))
		s.earlySize = 1
	}
}

// GetProbeState implements protocol.Stream.
func (s *Session) GetProbeState() protocol.ProbeState { return protocol.ProbeAwaitsDelivery }

// appendVersion completes the constant start of the response.
func (s *Session) appendVersion(output []byte) []byte {
	output, s.earlySize = append(output, responseVersion[s.earlySize:]...), len(responseVersion)
	return output
}
