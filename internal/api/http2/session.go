// Package http2 is the server side of HTTP/2 (RFC 9113) and HPACK (RFC 7541) as a protocol.Session.
//
// A request allocates nothing and copies no body. There is no push, and priorities are validated and ignored.
package http2

import (
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/base/objectpool"
	"heathmoor.example/checkoutdb/internal/base/streamtable"
)

const (
	// maxStreamCount lets one connection hold the requests that accumulate during a failover.
	maxStreamCount = 10_000
	// The Handler consumes or refuses a body as it arrives, so the windows bound no buffer. streamWindowSize bounds what
	// a client sends in vain before it can see a refusal.
	streamWindowSize     = 256 << 10
	connectionWindowSize = 16 << 20
	// maxDiscardedSize bounds the content of one request that is read after its response.
	maxDiscardedSize = 64 << 20
	// shutdownPingTimeout bounds the wait for the requests that a client sent before it saw GOAWAY.
	shutdownPingTimeout = 250 * time.Millisecond
	shutdownPingPayload = "shutdown"
)

// Pool has what the Sessions of one thread share, so that an idle Session has little but its HPACK tables.
type Pool struct {
	limits protocol.Limits
	head   parsedHead
	// decoded holds the Huffman-coded strings of the current header block.
	decoded []byte
	streams objectpool.Pool[stream]
}

// NewPool returns a Pool whose Sessions enforce limits.
func NewPool(limits protocol.Limits) *Pool { return &Pool{limits: limits} }

// Session is one connection.
type Session struct {
	pool    *Pool
	handler protocol.Handler
	output  protocol.Output
	// shedder is handler, or nil.
	shedder      protocol.Shedder
	shedResponse shedResponse
	// now is the time of the current or last call of Receive.
	now time.Time

	prefaceSize int
	hasSettings bool
	// partialFrame is the start of a frame. partialHeaders is a HEADERS frame that awaits CONTINUATION, or has stream ID 0.
	partialFrame   []byte
	partialHeaders frame
	// partialSince is the arrival of the first byte of the incomplete preface, frame or header block, or zero.
	partialSince time.Time
	decoder      headerDecoder
	encoder      headerEncoder
	flood        floodLimiter

	// streams has the open and half-closed streams.
	streams streamtable.Table[stream]
	// lastStreamID is the highest ID that the client has used, and lastResetID the highest that the Session has reset or shed.
	lastStreamID, lastResetID uint32
	// receivingCount counts the streams whose request is incomplete.
	receivingCount int
	// unacknowledgedSize counts the DATA bytes since the last WINDOW_UPDATE for the connection.
	unacknowledgedSize int

	sendWindow, initialSendWindow int64
	// hasWindowUpdate means that the client has enlarged sendWindow at least once.
	hasWindowUpdate bool
	// blockedIDs is the round-robin queue of the streams with an unsent body. It can have IDs of closed streams.
	blockedIDs []uint32
	copiedSize int

	// A probe is a PING with its number as the payload. The probes that start in one call of Receive share one.
	sentProbeNumber, answeredProbeNumber, probeNumberAtReceive uint64
	isInReceive                                                bool

	// shutdownDeadline is set by the first GOAWAY. The second one lowers maxAcceptedID.
	shutdownDeadline       time.Time
	maxAcceptedID          uint32
	isDraining, isFinished bool
}

// NewSession returns the Session of a new connection, and sends the server's preface.
func (p *Pool) NewSession(handler protocol.Handler, output protocol.Output) *Session {
	s := &Session{
		pool: p, handler: handler, output: output,
		decoder: headerDecoder{maxSize: defaultTableSize}, encoder: headerEncoder{maxSize: defaultTableSize},
		sendWindow: defaultWindowSize, initialSendWindow: defaultWindowSize, maxAcceptedID: maxStreamID,
	}
	s.shedder, _ = handler.(protocol.Shedder)
	settings := appendSetting(nil, maxConcurrentStreamsSetting, maxStreamCount)
	settings = appendSetting(settings, initialWindowSizeSetting, streamWindowSize)
	settings = appendSetting(settings, maxHeaderListSizeSetting, p.limits.MaxHeadSize)
	s.sendFrame(settingsFrame, 0, 0, settings)
	s.sendInteger(windowUpdateFrame, 0, connectionWindowSize-defaultWindowSize)
	return s
}

// Receive implements protocol.Session.
func (s *Session) Receive(now time.Time, data []byte) {
	s.now, s.shedResponse.frames = now, s.shedResponse.frames[:0]
	s.isInReceive, s.probeNumberAtReceive = true, s.sentProbeNumber
	for len(data) > 0 && !s.isFinished {
		size, err := s.consume(data)
		if err != nil {
			s.failConnection(err)
		}
		if data = data[size:]; len(s.shedResponse.frames) > 0 && !s.isFinished {
			data = s.shedFollowingRequests(data)
		}
	}
	s.isInReceive = false
	if isPartial := !s.hasSettings || len(s.partialFrame) > 0 || s.partialHeaders.streamID != 0; isPartial && s.partialSince.IsZero() {
		s.partialSince = now
	}
}

// consume takes at most one frame from data, and returns the number of bytes taken.
func (s *Session) consume(data []byte) (int, *connectionError) {
	if s.prefaceSize < len(Preface) {
		return s.consumePreface(data)
	}
	if size := getFrameSize(data); len(s.partialFrame) == 0 && size <= min(len(data), frameHeaderSize+maxFrameSize) {
		return size, s.receiveFrame(data[:size])
	}
	takenSize := min(len(data), getFrameSize(s.partialFrame)-len(s.partialFrame))
	s.partialFrame = append(s.partialFrame, data[:takenSize]...)
	size := getFrameSize(s.partialFrame)
	if size > frameHeaderSize+maxFrameSize {
		return takenSize, newError(frameSizeError, "a frame must have at most %d bytes, got %d", maxFrameSize, size-frameHeaderSize)
	}
	if len(s.partialFrame) < size {
		return takenSize, nil
	}
	encoded := s.partialFrame
	s.partialFrame = encoded[:0]
	return takenSize, s.receiveFrame(encoded)
}

func (s *Session) consumePreface(data []byte) (int, *connectionError) {
	expected := Preface[s.prefaceSize:min(s.prefaceSize+len(data), len(Preface))]
	if string(data[:len(expected)]) != expected {
		return 0, newError(protocolError, "the connection preface is invalid")
	}
	s.prefaceSize += len(expected)
	return len(expected), nil
}

func (s *Session) receiveFrame(encoded []byte) *connectionError {
	f := frame{frameType(encoded[3]), encoded[4], readUint31(encoded[5:]), encoded[frameHeaderSize:]}
	if err := f.checkShape(); err != nil {
		return err
	}
	continuedID := s.partialHeaders.streamID
	switch isContinuation := f.frameType == continuationFrame; {
	case !s.hasSettings && (f.frameType != settingsFrame || f.flags&ackFlag != 0):
		return newError(protocolError, "the first frame must be SETTINGS, got type %d", f.frameType)
	case isContinuation && f.streamID != continuedID, !isContinuation && continuedID != 0:
		return newError(protocolError, "a frame of type %d on stream %d is outside the sequence of a header block", f.frameType, f.streamID)
	}
	err := s.dispatchFrame(&f)
	if s.partialHeaders.streamID == 0 {
		s.partialSince = time.Time{}
	}
	if err == nil && s.flood.isExceeded(s.now) {
		return newError(enhanceYourCalm, "too many frames belong to no request")
	}
	return err
}

func (s *Session) dispatchFrame(f *frame) *connectionError {
	s.flood.countFrames(1)
	switch f.frameType {
	case dataFrame:
		return s.receiveData(f)
	case headersFrame:
		return s.receiveHeaders(f)
	case continuationFrame:
		return s.receiveContinuation(f)
	case priorityFrame:
		return checkDependency(f)
	case resetStreamFrame:
		return s.receiveReset(f)
	case settingsFrame:
		return s.receiveSettings(f)
	case windowUpdateFrame:
		return s.receiveWindowUpdate(f)
	case pingFrame:
		s.receivePing(f)
	case pushPromiseFrame:
		return newError(protocolError, "a client must not send PUSH_PROMISE")
	}
	// A client's GOAWAY only concerns pushed streams, and unknown frame types must be ignored.
	return nil
}

func (s *Session) receivePing(f *frame) {
	if f.flags&ackFlag == 0 {
		s.sendFrame(pingFrame, ackFlag, 0, f.payload)
	} else if !s.shutdownDeadline.IsZero() && string(f.payload) == shutdownPingPayload {
		s.startDraining()
	} else {
		s.receiveProbeAnswer(f.payload)
	}
}

func (s *Session) failConnection(err *connectionError) {
	s.sendGoAway(min(s.lastStreamID, s.maxAcceptedID), err.code, err.detail)
	s.Close()
}

// Shutdown implements protocol.Session with the two GOAWAY frames of RFC 9113 6.8, so that no request in transit is refused.
func (s *Session) Shutdown(now time.Time) {
	if s.shutdownDeadline.IsZero() && !s.isFinished {
		s.shutdownDeadline = now.Add(shutdownPingTimeout)
		s.sendGoAway(maxStreamID, noError, "")
		s.sendFrame(pingFrame, 0, 0, []byte(shutdownPingPayload))
	}
}

func (s *Session) startDraining() {
	if !s.isDraining {
		s.isDraining, s.maxAcceptedID = true, s.lastStreamID
		s.sendGoAway(s.maxAcceptedID, noError, "")
	}
}

// CheckTimeouts implements protocol.Session. It also frees the buffers of an idle connection.
func (s *Session) CheckTimeouts(now time.Time) {
	switch {
	case s.isFinished:
		return
	case !s.partialSince.IsZero() && now.Sub(s.partialSince) >= s.pool.limits.ReadTimeout:
		s.failConnection(newError(protocolError, "a frame or header block did not arrive within %v", s.pool.limits.ReadTimeout))
		return
	case !s.shutdownDeadline.IsZero() && !now.Before(s.shutdownDeadline):
		s.startDraining()
	}
	if s.receivingCount > 0 || len(s.blockedIDs) > 0 {
		for _, st := range s.streams.All() {
			st.checkTimeout(now)
		}
	}
	if s.streams.Len() == 0 && len(s.partialFrame) == 0 {
		s.streams, s.partialFrame, s.blockedIDs = streamtable.Table[stream]{}, nil, nil
	}
}

// EndInput implements protocol.Session. HTTP/2 cannot continue on a half-closed connection.
func (s *Session) EndInput() { s.Close() }

// Close implements protocol.Session.
func (s *Session) Close() {
	s.isFinished = true
	for _, st := range s.streams.All() {
		st.abandon()
	}
	s.partialFrame, s.partialHeaders, s.blockedIDs = nil, frame{}, nil
}

// GetState implements protocol.Session.
func (s *Session) GetState() protocol.State {
	// stalledStreamSize approximates a stream and the Handler's state for it.
	const stalledStreamSize = 1 << 10
	return protocol.State{
		BufferedBytes: cap(s.partialFrame) + cap(s.partialHeaders.payload) + s.copiedSize + (s.receivingCount+len(s.blockedIDs))*stalledStreamSize,
		IsIdle:        s.streams.Len() == 0,
		IsFinished:    s.isFinished || s.isDraining && s.streams.Len() == 0,
	}
}
