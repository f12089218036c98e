package http2

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// Prefetch implements protocol.Stream.
func (st *stream) Prefetch() { cpucache.PrefetchValue(st) }

// Respond implements protocol.Stream.
func (st *stream) Respond(response *protocol.Response) {
	if st.hasResponse {
		panic(fmt.Sprintf("stream %d already has a response", st.id))
	}
	st.hasResponse, st.receiver, st.unsentBody = true, nil, response.TakeBody(st.isHead)
	if st.isClosed {
		st.release()
		return
	}
	s, body := st.session, &st.unsentBody
	if len(body.Data) == 0 {
		s.sendHeaders(st.id, endStreamFlag, response)
	} else {
		s.sendHeaders(st.id, 0, response)
		st.sendData()
	}
	for len(body.Data) > 0 && protocol.GetRoom(s.output) > 0 && st.sendData() {
	}
	if len(body.Data) == 0 {
		st.endResponse()
		return
	}
	body.Retain()
	s.copiedSize += body.CopiedSize
	s.blockedIDs = append(s.blockedIDs, st.id)
}

func (s *Session) sendHeaders(id uint32, flags uint8, response *protocol.Response) {
	output := appendFrameHeader(s.output.GetOutput(), headersFrame, flags|endHeadersFlag, id, 0)
	start := len(output)
	output = s.encoder.appendBlock(output, response)
	size := len(output) - start
	if size > maxFrameSize {
		panic(fmt.Sprintf("the response's header block has %d bytes, which exceeds one frame", size))
	}
	length := output[start-frameHeaderSize:]
	length[1], length[2] = byte(size>>8), byte(size)
	s.output.SetOutput(output)
}

// sendData sends one frame of the body, and reports whether the windows allowed that.
func (st *stream) sendData() bool {
	s, body := st.session, &st.unsentBody
	size := min(int64(len(body.Data)), maxFrameSize, s.sendWindow, st.getSendWindow())
	if size <= 0 {
		return false
	}
	var flags uint8
	if int(size) == len(body.Data) {
		flags = endStreamFlag
	}
	s.sendFrame(dataFrame, flags, st.id, body.Data[:size])
	body.Data = body.Data[size:]
	s.sendWindow -= size
	st.windowOffset -= size
	s.flood.creditFrames(framesPerTransfer)
	s.flood.unreturnedSize += 2 * size
	return true
}

// endResponse follows END_STREAM and any later content. The rest of a refused request is discarded, because some clients
// drop the response at the RST_STREAM that RFC 9113 8.1 allows.
func (st *stream) endResponse() {
	switch {
	case !st.isReceiving:
		st.close()
	case st.isStalled || st.discardedSize > maxDiscardedSize:
		st.reset(noError)
	}
}

// Resume implements protocol.Session. The blocked streams take turns of one frame.
func (s *Session) Resume(time.Time) {
	for skippedCount := 0; skippedCount < len(s.blockedIDs) && s.sendWindow > 0 && protocol.GetRoom(s.output) > 0; {
		st := s.streams.Find(s.blockedIDs[0])
		s.blockedIDs = s.blockedIDs[1:]
		if st == nil {
			continue
		}
		skippedCount++
		if st.sendData() {
			skippedCount = 0
		}
		if len(st.unsentBody.Data) == 0 {
			st.endResponse()
		} else {
			s.blockedIDs = append(s.blockedIDs, st.id)
		}
	}
}
