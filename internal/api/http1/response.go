package http1

import (
	"net/http"
	"strconv"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	responseVersion = "HTTP/1.1 "
	// maxDiscardedSize is the largest rest of a refused body after which the connection stays open.
	maxDiscardedSize = 256 << 10
)

// Prefetch implements protocol.Stream.
func (s *Session) Prefetch() { cpucache.PrefetchValue(s) }

// Respond implements protocol.Stream.
func (s *Session) Respond(response *protocol.Response) {
	s.receiver, s.unsentBody = nil, response.TakeBody(s.isHead)
	if s.phase == finished {
		s.unsentBody.Release()
		return
	}
	// A client that awaits a 100 may or may not send its body after a refusal.
	canDiscardBody := s.phase == readingBody && s.remainingSize <= maxDiscardedSize && !s.isContinueDue
	if s.phase < responding && !canDiscardBody {
		s.phase, s.isLast = responding, true
	}
	s.output.SetOutput(s.appendHead(s.output.GetOutput(), response))
	s.sendBody()
	if len(s.unsentBody.Data) > 0 {
		s.unsentBody.Retain()
	}
}

func (s *Session) appendHead(output []byte, response *protocol.Response) []byte {
	output, s.earlySize = append(output, responseVersion[s.earlySize:]...), 0
	output = strconv.AppendInt(output, int64(response.StatusCode), 10)
	output = append(append(output, ' '), http.StatusText(response.StatusCode)...)
	for _, field := range response.Fields {
		output = append(append(output, "\r\n"...), field.Name...)
		output = append(append(output, ": "...), field.Value...)
	}
	output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), int64(len(response.Body)), 10)
	if s.isLast {
		output = append(output, "\r\nConnection: close"...)
	} else if s.isHTTP10 {
		output = append(output, "\r\nConnection: keep-alive"...)
	}
	return append(output, "\r\n\r\n"...)
}

// sendBody moves as much of the body to the output as that has room for.
func (s *Session) sendBody() {
	body := &s.unsentBody
	if size := min(len(body.Data), protocol.GetRoom(s.output)); size > 0 {
		s.output.SetOutput(append(s.output.GetOutput(), body.Data[:size]...))
		body.Data = body.Data[size:]
	}
	if len(body.Data) == 0 {
		body.Release()
		s.endExchangeIfSent()
	}
}
