// Package http1 is the server side of HTTP/1.1 (RFC 9112) as a protocol.Session.
//
// Pipelined requests run one after the other, since most of the API's are not safe. Input that violates the grammar
// gets a refusal and ends the connection.
package http1

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// Pool has what the Sessions of one thread share, so that an idle Session has no buffers.
type Pool struct {
	limits protocol.Limits
	head   parsedHead
}

// NewPool returns a Pool whose Sessions enforce limits.
func NewPool(limits protocol.Limits) *Pool { return &Pool{limits: limits} }

// phase is what a Session expects next.
type phase uint8

const (
	readingHead phase = iota
	readingBody
	readingChunkSize
	readingChunk
	readingChunkEnd
	readingTrailers
	// responding lasts from the end of a request until all of its response is in the output.
	responding
	finished
)

// Session is one connection, and also the protocol.Stream of its current request.
type Session struct {
	pool    *Pool
	handler protocol.Handler
	output  protocol.Output
	// receiver is nil once the request has its response.
	receiver protocol.Receiver
	// input is an incomplete head or line, or pipelined requests. Its first scannedSize bytes have no complete head.
	input       []byte
	scannedSize int
	// remainingSize is the rest of the body or of the chunk. metadataSize counts chunk extensions and trailer fields.
	remainingSize int64
	metadataSize  int
	unsentBody    protocol.UnsentBody
	// deadline is zero unless the Session waits for the client in the middle of a request or a response.
	deadline time.Time

	phase      phase
	hasRequest bool
	// earlySize bytes of responseVersion are in the output ahead of the current response.
	earlySize int
	// isLast means that the connection ends after this response. isContinueDue means that the client awaits a 100.
	isHead, isHTTP10, isLast, isContinueDue bool
}

// NewSession returns the Session of a new connection.
func (p *Pool) NewSession(handler protocol.Handler, output protocol.Output) *Session {
	return &Session{pool: p, handler: handler, output: output}
}

// Receive implements protocol.Session.
func (s *Session) Receive(now time.Time, data []byte) {
	if len(s.input) > 0 {
		s.input = append(s.input, data...)
		s.consumeBuffered(now)
	} else {
		s.input = append(s.input, s.consume(now, data)...)
	}
}

// isInputFull has a threshold above any incomplete head or line, which only more input can complete.
func (s *Session) isInputFull() bool { return len(s.input) > 2*s.pool.limits.MaxHeadSize }

func (s *Session) consumeBuffered(now time.Time) {
	s.input = s.consume(now, s.input)
	if len(s.input) == 0 {
		s.input = nil
	}
}

// consume returns the part of data that must wait for more input or for a response.
func (s *Session) consume(now time.Time, data []byte) []byte {
	for len(data) > 0 && s.phase < responding {
		var size int
		switch s.phase {
		case readingHead:
			size = s.readHead(now, data)
		case readingBody, readingChunk:
			size = s.readContent(data)
		default:
			size = s.readChunkLine(data)
		}
		if size == 0 {
			break
		}
		data = data[size:]
	}
	if s.phase >= responding && s.isLast {
		return nil
	}
	return data
}

func (s *Session) readHead(now time.Time, data []byte) int {
	if protocol.GetRoom(s.output) == 0 {
		return 0
	}
	if bytes.HasPrefix(data, []byte("\r\n")) { // Some clients send an empty line after a body (RFC 9112 2.2).
		s.scannedSize, s.deadline = 0, time.Time{}
		return len("\r\n")
	}
	limits, head := &s.pool.limits, &s.pool.head
	data = data[:min(len(data), limits.MaxHeadSize)]
	var size int
	var refusal *protocol.Refusal
	if bytes.IndexByte(data[s.scannedSize:], '\n') >= 0 { // Only a new line can change the result.
		size, refusal = head.parse(data)
	}
	switch {
	case refusal == missingVersion && !s.hasRequest:
		// The client speaks another protocol, or has sent an invalid HTTP/2 preface (RFC 9113 3.4).
		s.Close()
	case refusal != nil:
		s.refuseRequest(refusal)
	case size > 0:
		s.startRequest(now, head)
	case len(data) == limits.MaxHeadSize:
		_, target, _ := bytes.Cut(data, []byte(" "))
		target, _, _ = bytes.Cut(target, []byte(" "))
		s.refuseRequest(limits.NewTargetTooLarge(target))
	case s.scannedSize == 0:
		s.scannedSize, s.deadline = len(data), now.Add(limits.ReadTimeout)
	default:
		s.scannedSize = len(data)
	}
	return size
}

func (s *Session) startRequest(now time.Time, head *parsedHead) {
	limits, startedAt := &s.pool.limits, now
	if s.scannedSize > 0 {
		startedAt = s.deadline.Add(-limits.ReadTimeout)
	}
	s.scannedSize, s.metadataSize, s.deadline = 0, 0, startedAt.Add(limits.GetRequestTimeout(head.ContentLength))
	s.hasRequest, s.isHead, s.isHTTP10 = true, string(head.Method) == "HEAD", head.isHTTP10
	s.isLast = s.isLast || head.hasClose || head.isHTTP10 && !head.hasKeepAlive
	s.phase, s.remainingSize = readingBody, head.ContentLength
	if head.ContentLength == protocol.UnknownLength {
		s.phase = readingChunkSize
	}
	s.isContinueDue = head.expectsContinue && head.ContentLength != 0
	s.receiver = s.handler.StartRequest(s, &head.Head)
	if s.isContinueDue && s.receiver != nil {
		s.output.SetOutput(append(s.output.GetOutput(), "HTTP/1.1 100 Continue\r\n\r\n"...))
	}
	s.isContinueDue = false
	if s.phase == readingBody && s.remainingSize == 0 {
		s.endBody(nil)
	}
}

// readContent consumes a part of a body with a Content-Length, or of a chunk.
func (s *Session) readContent(data []byte) int {
	part := data[:min(int64(len(data)), s.remainingSize)]
	s.remainingSize -= int64(len(part))
	if s.remainingSize == 0 && s.phase == readingBody {
		s.endBody(part)
		return len(part)
	}
	if s.remainingSize == 0 {
		s.phase = readingChunkEnd
	}
	if s.receiver != nil {
		s.receiver.ReceiveBody(part, false)
	}
	return len(part)
}

func (s *Session) endBody(lastPart []byte) {
	s.phase, s.deadline = responding, time.Time{}
	if s.receiver != nil {
		s.receiver.ReceiveBody(lastPart, true)
	} else {
		s.endExchangeIfSent()
	}
}

// refuseRequest ends the input in the middle of a request.
func (s *Session) refuseRequest(refusal *protocol.Refusal) {
	hasStarted := s.phase != readingHead
	s.phase, s.isLast, s.deadline = responding, true, time.Time{}
	switch {
	case !hasStarted:
		s.isHead = false
		s.handler.StartRequest(s, &protocol.Head{Refusal: refusal})
	case s.receiver != nil:
		s.receiver.Abort(refusal)
	default:
		s.endExchangeIfSent()
	}
}

// endExchangeIfSent follows the response. A refusal can precede the end of its request.
func (s *Session) endExchangeIfSent() {
	if s.phase != responding || len(s.unsentBody.Data) > 0 {
		return
	}
	s.phase, s.deadline = readingHead, time.Time{}
	if s.isLast {
		s.phase, s.input = finished, nil
	}
}

// Resume implements protocol.Session.
func (s *Session) Resume(now time.Time) {
	if len(s.unsentBody.Data) > 0 {
		if s.deadline.IsZero() {
			s.deadline = now.Add(s.pool.limits.TransferTimeout)
		}
		s.sendBody()
	}
	if s.phase == readingHead && len(s.input) > s.scannedSize {
		s.consumeBuffered(now)
	}
}

// EndInput implements protocol.Session. A client that has only half-closed still gets the current response.
//
// A client that has closed its socket sends the same FIN, but answers any output with a reset, which leads to Close and so
// cancels the request. Each call therefore sends a byte of the response's constant start. A client that is about to close can
// still read the byte that follows its TLS close_notify, but not the one that follows its FIN.
func (s *Session) EndInput() {
	s.isLast, s.input = true, nil
	switch {
	case s.phase == readingHead && s.scannedSize == 0:
		s.phase = finished
	case s.phase < responding:
		s.refuseRequest(protocol.Truncated)
	case s.receiver != nil:
		s.sendEarlyByte()
	}
}

// CheckTimeouts implements protocol.Session.
func (s *Session) CheckTimeouts(now time.Time) {
	switch {
	case s.deadline.IsZero() || now.Before(s.deadline):
	case s.phase < responding:
		s.refuseRequest(protocol.Timeout)
	default:
		s.Close()
	}
}

// Shutdown implements protocol.Session.
func (s *Session) Shutdown(time.Time) {
	s.isLast = true
	if s.GetState().IsIdle {
		s.phase = finished
	}
}

// Close implements protocol.Session.
func (s *Session) Close() {
	isComplete := s.phase >= responding
	s.phase, s.isLast, s.input, s.deadline = finished, true, nil, time.Time{}
	s.unsentBody.Release()
	switch {
	case s.receiver == nil:
	case isComplete:
		s.receiver.Cancel()
	default:
		s.receiver.Abort(protocol.Truncated)
	}
}

// GetState implements protocol.Session.
func (s *Session) GetState() protocol.State {
	return protocol.State{
		BufferedBytes: cap(s.input) + s.unsentBody.CopiedSize,
		IsIdle:        s.phase == readingHead && len(s.input) == 0,
		QueuedBytes:   len(s.input),
		IsInputFull:   s.isInputFull(),
		IsFinished:    s.phase == finished,
	}
}
