package http1

import "heathmoor.example/checkoutdb/internal/api/protocol"

// StartProbe implements protocol.Stream with one more byte of the response, which a closed socket answers with a reset.
// The absence of a FIN proves nothing: it can be lost, or wait behind pipelined requests.
//
// Only responseVersion is known in advance, so further probes continue it as an interim response.
func (s *Session) StartProbe() {
	switch {
	case s.phase == finished:
	case s.isHTTP10 && s.earlySize == len(responseVersion): // HTTP/1.0 has no interim responses.
		s.receiver.Cancel()
	default:
		s.output.SetOutput(append(s.output.GetOutput(), continueResponse[s.earlySize]))
		s.earlySize = (s.earlySize + 1) % len(continueResponse)
	}
}

// GetProbeState implements protocol.Stream.
func (s *Session) GetProbeState() protocol.ProbeState { return protocol.ProbeAwaitsDelivery }

// appendVersion completes the constant start of the final response.
func (s *Session) appendVersion(output []byte) []byte {
	if s.earlySize > len(responseVersion) {
		output, s.earlySize = append(output, continueResponse[s.earlySize:]...), 0
	}
	output, s.earlySize = append(output, responseVersion[s.earlySize:]...), len(responseVersion)
	return output
}
