package http2

import (
	"encoding/binary"
	"fmt"
)

// Preface starts every connection.
const Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

const (
	frameHeaderSize = 9
	// maxFrameSize is the protocol's initial value, which every client accepts and which fills one TLS record.
	maxFrameSize      = 16 << 10
	defaultWindowSize = 1<<16 - 1
	maxWindowSize     = 1<<31 - 1
	maxStreamID       = 1<<31 - 1
	prioritySize      = 5
	settingSize       = 6
)

type frameType uint8

const (
	dataFrame frameType = iota
	headersFrame
	priorityFrame
	resetStreamFrame
	settingsFrame
	pushPromiseFrame
	pingFrame
	goAwayFrame
	windowUpdateFrame
	continuationFrame
)

const (
	endStreamFlag  = 0x1
	ackFlag        = 0x1
	endHeadersFlag = 0x4
	paddedFlag     = 0x8
	priorityFlag   = 0x20
)

const (
	headerTableSizeSetting uint16 = iota + 1
	enablePushSetting
	maxConcurrentStreamsSetting
	initialWindowSizeSetting
	maxFrameSizeSetting
	maxHeaderListSizeSetting
)

type errorCode uint32

const (
	noError          errorCode = 0x0
	protocolError    errorCode = 0x1
	flowControlError errorCode = 0x3
	streamClosed     errorCode = 0x5
	frameSizeError   errorCode = 0x6
	refusedStream    errorCode = 0x7
	cancel           errorCode = 0x8
	compressionError errorCode = 0x9
	enhanceYourCalm  errorCode = 0xb
)

// connectionError ends a connection. Its detail becomes the debug data of GOAWAY.
type connectionError struct {
	code   errorCode
	detail string
}

func newError(code errorCode, format string, arguments ...any) *connectionError {
	return &connectionError{code, fmt.Sprintf(format, arguments...)}
}

type frame struct {
	frameType frameType
	flags     uint8
	streamID  uint32
	payload   []byte
}

// getFrameSize returns the size, with its header, of the frame at the start of data, or that of an incomplete header.
func getFrameSize(data []byte) int {
	if len(data) < frameHeaderSize {
		return frameHeaderSize
	}
	return frameHeaderSize + int(binary.BigEndian.Uint32(data)>>8)
}

func readUint31(data []byte) uint32 { return binary.BigEndian.Uint32(data) & maxStreamID }

func (f *frame) removePadding() *connectionError {
	if f.flags&paddedFlag == 0 {
		return nil
	}
	if len(f.payload) == 0 || int(f.payload[0]) >= len(f.payload) {
		return newError(protocolError, "the padding exceeds a payload of %d bytes", len(f.payload))
	}
	f.payload = f.payload[1 : len(f.payload)-int(f.payload[0])]
	return nil
}

// checkShape applies the rules of RFC 9113 6 for the stream ID and the size of each frame type.
func (f *frame) checkShape() *connectionError {
	size, hasStream := len(f.payload), f.streamID != 0
	isValidID, isValidSize := true, true
	switch f.frameType {
	case dataFrame, headersFrame, continuationFrame:
		isValidID = f.streamID%2 == 1
	case priorityFrame:
		isValidID, isValidSize = hasStream, size == prioritySize
	case resetStreamFrame:
		isValidID, isValidSize = hasStream, size == 4
	case settingsFrame:
		isValidID, isValidSize = !hasStream, size%settingSize == 0 && (size == 0 || f.flags&ackFlag == 0)
	case pingFrame:
		isValidID, isValidSize = !hasStream, size == 8
	case goAwayFrame:
		isValidID, isValidSize = !hasStream, size >= 8
	case windowUpdateFrame:
		isValidSize = size == 4
	}
	switch {
	case !isValidID:
		return newError(protocolError, "a frame of type %d must not have stream ID %d", f.frameType, f.streamID)
	case !isValidSize:
		return newError(frameSizeError, "a frame of type %d must not have %d bytes", f.frameType, size)
	}
	return nil
}

func appendFrameHeader(output []byte, frameType frameType, flags uint8, streamID uint32, payloadSize int) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(payloadSize)<<8|uint32(frameType))
	return binary.BigEndian.AppendUint32(append(output, flags), streamID)
}

func appendSetting(payload []byte, id uint16, value int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, id), uint32(value))
}

func (s *Session) sendFrame(frameType frameType, flags uint8, streamID uint32, payload []byte) {
	output := appendFrameHeader(s.output.GetOutput(), frameType, flags, streamID, len(payload))
	s.output.SetOutput(append(output, payload...))
}

// sendInteger sends RST_STREAM or WINDOW_UPDATE.
func (s *Session) sendInteger(frameType frameType, streamID, value uint32) {
	output := appendFrameHeader(s.output.GetOutput(), frameType, 0, streamID, 4)
	s.output.SetOutput(binary.BigEndian.AppendUint32(output, value))
}

func (s *Session) sendGoAway(lastStreamID uint32, code errorCode, detail string) {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStreamID), uint32(code))
	s.sendFrame(goAwayFrame, 0, 0, append(payload, detail...))
}
