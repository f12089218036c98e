package http2

import (
	"bytes"
	"cmp"
	"net/http"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// maxBlockFactor times Limits.MaxHeadSize bounds a header block, both encoded and decoded. Up to that size a large
// block is decoded, which keeps the HPACK table in step, and only its request is refused.
const maxBlockFactor = 16

// The kinds of fields that only HTTP/2 distinguishes.
const (
	methodField = protocol.FieldKindCount + iota
	schemeField
	pathField
	authorityField
	teField
	// malformedField makes its request malformed (RFC 9113 8.2).
	malformedField
)

func classifyName(name []byte) protocol.FieldKind {
	switch string(name) {
	case ":method":
		return methodField
	case ":scheme":
		return schemeField
	case ":path":
		return pathField
	case ":authority":
		return authorityField
	case "te":
		return teField
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		return malformedField
	}
	kind := protocol.ClassifyField(name)
	if kind == protocol.OtherField && !protocol.IsLowerCaseToken(name) {
		return malformedField
	}
	return kind
}

func isValidValue(kind protocol.FieldKind, value []byte) bool {
	switch kind {
	case methodField, schemeField:
		return protocol.IsToken(value)
	case authorityField, protocol.Host:
		return protocol.IsHost(value)
	case pathField:
		return true // SetTarget validates it.
	case teField:
		return bytes.EqualFold(value, []byte("trailers"))
	case malformedField:
		return false
	}
	return protocol.IsFieldValue(value) && len(protocol.TrimWhitespace(value)) == len(value)
}

// parsedHead collects the fields of one header block.
type parsedHead struct {
	protocol.Head
	target, authority []byte
	// seenKinds has a bit for each kind of field so far.
	seenKinds                                uint32
	isTrailers, isMalformed, expectsContinue bool
}

const (
	requiredKinds = 1<<methodField | 1<<schemeField | 1<<pathField
	pseudoKinds   = requiredKinds | 1<<authorityField
	uniqueKinds   = pseudoKinds | 1<<protocol.ContentLength | 1<<protocol.Host
)

func (h *parsedHead) addField(f *field) {
	kindBit := uint32(1) << f.kind
	isMisplaced := kindBit&pseudoKinds != 0 && (h.isTrailers || h.seenKinds&^pseudoKinds != 0)
	if !f.isValid || isMisplaced || kindBit&h.seenKinds&uniqueKinds != 0 {
		h.isMalformed = true
		return
	}
	h.seenKinds |= kindBit
	if h.isTrailers {
		if h.Refusal == nil {
			h.Refusal = protocol.CheckTrailer(f.kind, f.name)
		}
		return
	}
	switch f.kind {
	case methodField:
		h.Method = f.value
	case pathField:
		h.target = f.value
	case authorityField:
		h.authority = f.value
	case protocol.Host:
		h.isMalformed = h.isMalformed || len(h.authority) > 0 && !bytes.EqualFold(h.authority, f.value)
	case protocol.ContentLength:
		length, isValid := protocol.ParseContentLength(f.value)
		h.ContentLength, h.isMalformed = length, h.isMalformed || !isValid
	case protocol.Expect:
		h.expectsContinue = true
		if h.Refusal == nil {
			h.Refusal = protocol.CheckExpectation(f.value)
		}
	default:
		h.AddField(f.kind, f.value)
	}
}

// finish completes a request's head, and reports whether the Handler gets it.
func (h *parsedHead) finish(hasBody bool) bool {
	switch {
	case h.isMalformed || !hasBody && h.ContentLength > 0:
		return false
	case !hasBody:
		h.ContentLength = 0
	}
	if string(h.Method) == http.MethodConnect {
		h.Refusal = cmp.Or(h.Refusal, protocol.NewMalformed("the method CONNECT is not supported"))
	}
	return h.Refusal != nil || h.seenKinds&requiredKinds == requiredKinds && h.SetTarget(h.target)
}

// checkDependency validates the start of a PRIORITY frame, or of a HEADERS frame with priorityFlag.
func checkDependency(f *frame) *connectionError {
	switch {
	case len(f.payload) < prioritySize:
		return newError(frameSizeError, "the priority of stream %d is truncated", f.streamID)
	case readUint31(f.payload) == f.streamID:
		return newError(protocolError, "stream %d depends on itself", f.streamID)
	}
	return nil
}

func (s *Session) receiveHeaders(f *frame) *connectionError {
	if err := f.removePadding(); err != nil {
		return err
	}
	if f.flags&priorityFlag != 0 {
		if err := checkDependency(f); err != nil {
			return err
		}
		f.payload = f.payload[prioritySize:]
	}
	if f.flags&endHeadersFlag != 0 {
		return s.receiveBlock(f)
	}
	s.partialHeaders = frame{flags: f.flags, streamID: f.streamID, payload: bytes.Clone(f.payload)}
	return nil
}

func (s *Session) receiveContinuation(f *frame) *connectionError {
	if maxSize := maxBlockFactor * s.pool.limits.MaxHeadSize; len(s.partialHeaders.payload)+len(f.payload) > maxSize {
		return newError(enhanceYourCalm, "the header block of stream %d exceeds %d bytes", f.streamID, maxSize)
	}
	s.partialHeaders.payload = append(s.partialHeaders.payload, f.payload...)
	if f.flags&endHeadersFlag == 0 {
		return nil
	}
	headers := s.partialHeaders
	s.partialHeaders = frame{}
	return s.receiveBlock(&headers)
}

// receiveBlock takes a HEADERS frame whose payload is a whole header block.
func (s *Session) receiveBlock(f *frame) *connectionError {
	head := &s.pool.head
	*head = parsedHead{isTrailers: f.streamID <= s.lastStreamID}
	head.ContentLength = protocol.UnknownLength
	if err := s.decodeBlock(f.payload, head); err != nil {
		return err
	}
	hasBody := f.flags&endStreamFlag == 0
	if head.isTrailers {
		return s.receiveTrailers(f.streamID, head, hasBody)
	}
	s.lastStreamID = f.streamID
	switch {
	case s.isDraining || s.streams.Len() >= maxStreamCount:
		s.sendReset(f.streamID, refusedStream)
	case hasBody && s.shedRequest(f.streamID, head):
	case !head.finish(hasBody):
		s.sendReset(f.streamID, protocolError)
	default:
		s.startRequest(s.openStream(f.streamID), head, hasBody)
	}
	return nil
}

func (s *Session) decodeBlock(block []byte, head *parsedHead) *connectionError {
	limits := &s.pool.limits
	reader := blockReader{rest: block, decoded: s.pool.decoded[:0]}
	s.decoder.startBlock(&reader)
	var f field
	var target []byte
	listSize := 0
	for len(reader.rest) > 0 && listSize <= maxBlockFactor*limits.MaxHeadSize {
		if first := reader.rest[0]; first >= 0x80 && first < 0xff { // Most fields are an index of one byte.
			reader.rest = reader.rest[1:]
			s.decoder.loadEntry(&reader, int(first&0x7f), &f)
		} else {
			s.decoder.readField(&reader, &f)
		}
		listSize += len(f.name) + len(f.value) + entryOverhead
		if listSize <= limits.MaxHeadSize {
			head.addField(&f)
		}
		if f.kind == pathField {
			target = f.value
		}
	}
	s.pool.decoded = reader.decoded
	s.decoder.endBlock()
	switch {
	case reader.err != nil:
		return reader.err
	case len(reader.rest) > 0:
		return newError(enhanceYourCalm, "a header block expands to over %d bytes", listSize)
	case listSize > limits.MaxHeadSize:
		head.Refusal = limits.NewTargetTooLarge(target)
	}
	return nil
}

func (s *Session) startRequest(st *stream, head *parsedHead, hasBody bool) {
	s.flood.creditFrames(framesPerRequest)
	st.remainingSize, st.isHead = head.ContentLength, string(head.Method) == http.MethodHead
	if hasBody {
		st.isReceiving = true
		st.deadline = s.now.Add(s.pool.limits.GetRequestTimeout(head.ContentLength))
		s.receivingCount++
	}
	receiver := s.handler.StartRequest(st, &head.Head)
	if receiver == nil { // st may be released.
		return
	}
	st.receiver = receiver
	if hasBody && head.expectsContinue {
		s.sendHeaders(st.id, 0, &protocol.Response{StatusCode: http.StatusContinue})
	}
	if !hasBody {
		receiver.ReceiveBody(nil, true)
	}
}

func (s *Session) receiveTrailers(id uint32, trailers *parsedHead, hasMore bool) *connectionError {
	switch st := s.streams.Find(id); {
	case st == nil && id <= s.lastResetID: // The client may have sent the frame before it saw RST_STREAM.
	case st == nil:
		return newError(protocolError, "HEADERS is on the closed stream %d; the last stream ID is %d", id, s.lastStreamID)
	case !st.isReceiving:
		st.reset(streamClosed)
	case hasMore || trailers.isMalformed:
		st.reset(protocolError)
	case trailers.Refusal != nil && st.receiver != nil:
		st.stopReceiving()
		st.receiver.Abort(trailers.Refusal)
	default:
		st.receiveContent(nil, true)
	}
	return nil
}
