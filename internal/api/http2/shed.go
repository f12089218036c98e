package http2

import (
	"encoding/binary"
	"net/http"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// shedResponse is the frames of the Shedder's response. It lasts for one call of Receive, and one state of the encoder.
type shedResponse struct {
	frames         []byte
	bodySize       int
	encoderVersion int
}

// shedRequest sends the Shedder's response, if it has one, without opening a stream. The request's body must fit into
// the stream's window, which nothing will restore.
func (s *Session) shedRequest(id uint32, head *parsedHead) (isShed bool) {
	hasSmallBody := head.ContentLength > 0 && head.ContentLength <= maxFrameSize
	isKeyedWrite := head.IdempotencyKey.Count > 0 && string(head.Method) == http.MethodPost
	if s.shedder == nil || !isKeyedWrite || !hasSmallBody || head.isMalformed || head.expectsContinue || !s.sendShedResponse(id, head.target) {
		return false
	}
	s.flood.creditFrames(framesPerRequest + framesPerTransfer)
	return true
}

func (s *Session) sendShedResponse(id uint32, target []byte) (isSent bool) {
	if min(s.sendWindow, s.initialSendWindow) < maxFrameSize {
		return false
	}
	response, cached := s.shedder.ShedWrite(target), &s.shedResponse
	if response == nil {
		return false
	}
	if len(cached.frames) == 0 || cached.encoderVersion != s.encoder.version {
		cached.encoderVersion, cached.bodySize = s.encoder.version, len(response.Body)
		frames := s.encoder.appendBlock(append(cached.frames[:0], make([]byte, frameHeaderSize)...), response)
		appendFrameHeader(frames[:0], headersFrame, endHeadersFlag, 0, len(frames)-frameHeaderSize)
		cached.frames = append(appendFrameHeader(frames, dataFrame, endStreamFlag, 0, len(response.Body)), response.Body...)
	}
	const idSize = 4 // The ID ends a frame's header.
	output := append(s.output.GetOutput(), cached.frames...)
	binary.BigEndian.PutUint32(output[len(output)-len(cached.frames)+frameHeaderSize-idSize:], id)
	binary.BigEndian.PutUint32(output[len(output)-cached.bodySize-idSize:], id)
	s.output.SetOutput(output)
	s.sendWindow -= int64(cached.bodySize)
	s.lastResetID = id
	return true
}

// shedFollowingRequests continues a run of shed requests without decoding them, as long as each is a HEADERS and a
// DATA frame at the start of data. It returns the rest of data.
func (s *Session) shedFollowingRequests(data []byte) []byte {
	if len(s.partialFrame) > 0 || s.partialHeaders.streamID != 0 || s.isDraining {
		return data
	}
	for {
		id, block, rest := cutFrame(data, headersFrame, endHeadersFlag)
		if id <= s.lastStreamID || id%2 == 0 {
			return data
		}
		bodyID, body, rest := cutFrame(rest, dataFrame, endStreamFlag)
		if bodyID != id {
			return data
		}
		if target := s.decoder.findWriteTarget(block); target == nil || !s.sendShedResponse(id, target) {
			return data
		}
		s.lastStreamID, data = id, rest
		s.acknowledgeData(0, &s.unacknowledgedSize, len(body), connectionWindowSize)
		s.flood.creditFrames(framesPerRequest)
	}
}

// cutFrame returns the stream ID 0 unless data starts with a whole frame of expectedType, which has exactly expectedFlags.
func cutFrame(data []byte, expectedType frameType, expectedFlags uint8) (id uint32, payload, rest []byte) {
	size := getFrameSize(data)
	if size > min(len(data), frameHeaderSize+maxFrameSize) || frameType(data[3]) != expectedType || data[4] != expectedFlags {
		return 0, nil, nil
	}
	return readUint31(data[5:]), data[frameHeaderSize:size], data[size:]
}

// findWriteTarget returns the path of a header block that has the method POST and an idempotency key, and leaves the table
// as it is. It skips the other values, and returns nil unless the path is plain text and every field has its shortest form.
func (d *headerDecoder) findWriteTarget(block []byte) (target []byte) {
	const postIndex, pathIndex, keyName, maxShortIndex, maxShortSize = 3, 4, "idempotency-key", 0x0f, 0x7f
	isPost, hasKey := false, false
	for i := 0; i < len(block); {
		first := int(block[i])
		i++
		if first > 0x80 && first < 0xff { // an indexed field
			isPost = isPost || first == 0x80|postIndex
			continue
		}
		if first >= 0x20 || i+1 >= len(block) {
			return nil
		}
		switch first & maxShortIndex {
		case 0:
			end := i + 1 + int(block[i]&maxShortSize)
			if block[i]&maxShortSize == maxShortSize || end >= len(block) {
				return nil
			}
			hasKey = hasKey || block[i] == byte(len(keyName)) && string(block[i+1:end]) == keyName
			i = end
		case maxShortIndex:
			if block[i] >= 0x80 {
				return nil
			}
			position := len(d.entries) - (maxShortIndex + int(block[i]) - staticEntryCount)
			hasKey = hasKey || position >= d.evictedCount && position < len(d.entries) && d.entries[position].kind == protocol.IdempotencyKey
			i++
		}
		end := i + 1 + int(block[i]&maxShortSize)
		if block[i]&maxShortSize == maxShortSize || end > len(block) {
			return nil
		}
		if first&maxShortIndex == pathIndex && block[i] < 0x80 {
			target = block[i+1 : end]
		}
		i = end
	}
	if !isPost || !hasKey {
		return nil
	}
	return target
}
