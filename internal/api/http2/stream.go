package http2

import (
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// stream implements protocol.Stream. It returns to the Pool once it is closed and the Handler has responded.
type stream struct {
	session *Session
	// receiver is nil during StartRequest, and once the Handler has responded.
	receiver      protocol.Receiver
	id, poolIndex uint32
	// isReceiving lasts until the client's END_STREAM.
	isReceiving, isClosed, hasResponse, isHead bool
	// isStalled means that the client has timed out, so the rest of the body may never come.
	isStalled bool
	// remainingSize is the rest of the request's Content-Length, or protocol.UnknownLength.
	remainingSize      int64
	unacknowledgedSize int
	// discardedSize counts the content that followed the response.
	discardedSize int64
	// windowOffset is the send window less Session.initialSendWindow.
	windowOffset int64
	// deadline is zero unless the stream waits for the client.
	deadline    time.Time
	unsentBody  protocol.UnsentBody
	probeNumber uint64
}

func (s *Session) openStream(id uint32) *stream {
	st, index := s.pool.streams.Take()
	*st = stream{}
	st.session, st.id, st.poolIndex = s, id, index
	s.streams.Add(st.id, st)
	return st
}

// findStream returns nil for a closed stream, and an error for one that the client has never opened.
func (s *Session) findStream(f *frame) (*stream, *connectionError) {
	if f.streamID > s.lastStreamID || f.streamID%2 == 0 {
		return nil, newError(protocolError, "a frame of type %d is on the idle stream %d", f.frameType, f.streamID)
	}
	return s.streams.Find(f.streamID), nil
}

func (s *Session) sendReset(id uint32, code errorCode) {
	s.lastResetID = max(s.lastResetID, id)
	if code == noError || code == refusedStream {
		s.flood.inTransitSize += streamWindowSize
	}
	s.sendInteger(resetStreamFrame, id, uint32(code))
}

func (s *Session) receiveReset(f *frame) *connectionError {
	st, err := s.findStream(f)
	if st != nil {
		st.abandon()
	}
	// HAProxy 2.6 does not count DATA for the streams that it has reset, and enlarges the window only after other DATA.
	// No later response on this connection would get its body.
	if err == nil && s.sendWindow == 0 && !s.hasWindowUpdate {
		s.Shutdown(s.now)
	}
	return err
}

func (s *Session) receiveData(f *frame) *connectionError {
	st, err := s.findStream(f)
	if err != nil {
		return err
	}
	paddedSize := len(f.payload)
	if err := f.removePadding(); err != nil {
		return err
	}
	s.acknowledgeData(0, &s.unacknowledgedSize, paddedSize, connectionWindowSize)
	switch {
	case st == nil && f.streamID <= s.lastResetID: // The client may have sent the frame before it saw RST_STREAM.
		s.flood.exemptFrameFromRateLimit(&s.flood.inTransitSize, int64(len(f.payload)))
	case st == nil:
		s.sendReset(f.streamID, streamClosed)
	case !st.isReceiving:
		st.reset(streamClosed)
	case f.flags&endStreamFlag != 0:
		st.receiveContent(f.payload, true)
	default:
		s.acknowledgeData(st.id, &st.unacknowledgedSize, paddedSize, streamWindowSize)
		st.receiveContent(f.payload, false)
	}
	return nil
}

func (st *stream) receiveContent(part []byte, isLast bool) {
	if st.remainingSize != protocol.UnknownLength {
		st.remainingSize -= int64(len(part))
		// curl ends its upload early once it has a refusal.
		if st.remainingSize < 0 || isLast && st.remainingSize > 0 && !st.hasResponse {
			st.reset(protocolError)
			return
		}
	}
	if len(part) > 0 {
		st.session.flood.creditFrames(framesPerTransfer)
	}
	if isLast {
		st.stopReceiving()
	}
	if st.receiver != nil {
		st.receiver.ReceiveBody(part, isLast)
		return
	}
	st.discardedSize += int64(len(part))
	if len(st.unsentBody.Data) == 0 {
		st.endResponse()
	}
}

func (st *stream) stopReceiving() {
	if st.isReceiving {
		st.isReceiving, st.deadline = false, time.Time{}
		st.session.receivingCount--
	}
}

func (st *stream) checkTimeout(now time.Time) {
	switch {
	case st.deadline.IsZero() && len(st.unsentBody.Data) > 0:
		st.deadline = now.Add(st.session.pool.limits.TransferTimeout)
	case st.deadline.IsZero() || now.Before(st.deadline):
	case st.receiver != nil:
		st.isStalled = true
		st.receiver.Abort(protocol.Timeout)
	case len(st.unsentBody.Data) == 0:
		st.reset(noError)
	default:
		st.reset(cancel)
	}
}

func (st *stream) reset(code errorCode) {
	st.session.sendReset(st.id, code)
	st.abandon()
}

// abandon closes the stream before its end.
func (st *stream) abandon() {
	receiver, wasReceiving := st.receiver, st.isReceiving
	st.close()
	switch {
	case receiver == nil:
	case wasReceiving:
		receiver.Abort(protocol.Truncated)
	default:
		receiver.Cancel()
	}
}

func (st *stream) close() {
	st.stopReceiving()
	st.isClosed = true
	st.session.streams.Remove(st.id)
	if st.hasResponse {
		st.release()
	}
}

func (st *stream) release() {
	pool := st.session.pool
	st.session.copiedSize -= st.unsentBody.CopiedSize
	st.unsentBody.Release()
	st.session = nil
	pool.streams.Release(st.poolIndex)
}
