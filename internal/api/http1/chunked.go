package http1

import (
	"bytes"
	"strconv"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

// maxChunkSizeDigits fits in an int64.
const maxChunkSizeDigits = 15

// readChunkLine consumes a line of the chunked coding. Extensions and trailer fields together count as one more head.
func (s *Session) readChunkLine(data []byte) int {
	allowedSize := s.pool.limits.MaxHeadSize - s.metadataSize + maxChunkSizeDigits + len("\r\n")
	line, size, refusal := cutLine(data[:min(len(data), allowedSize)])
	switch {
	case refusal != nil:
	case size == 0 && len(data) >= allowedSize:
		refusal = s.pool.limits.NewHeadTooLarge()
	case size == 0:
	case s.phase == readingChunkSize:
		refusal = s.startChunk(line)
	case s.phase == readingTrailers:
		refusal = s.readTrailer(line)
	case len(line) > 0:
		refusal = protocol.NewMalformed("a chunk is longer than its size")
	default:
		s.phase = readingChunkSize
	}
	if refusal == nil && s.metadataSize > s.pool.limits.MaxHeadSize {
		refusal = s.pool.limits.NewHeadTooLarge()
	}
	if refusal != nil {
		s.refuseRequest(refusal)
	}
	return size
}

func (s *Session) startChunk(line []byte) *protocol.Refusal {
	digits, extensions, hasExtensions := bytes.Cut(line, []byte(";"))
	if hasExtensions {
		digits = bytes.TrimRight(digits, " \t")
	}
	size, err := strconv.ParseUint(string(digits), 16, 4*maxChunkSizeDigits)
	if err != nil || !protocol.IsFieldValue(extensions) {
		return protocol.NewMalformed("a chunk must start with its hexadecimal size, got %.16q", line)
	}
	s.metadataSize += len(line) - min(len(digits), maxChunkSizeDigits)
	s.phase, s.remainingSize = readingChunk, int64(size)
	if size == 0 {
		s.phase = readingTrailers
	}
	return nil
}

func (s *Session) readTrailer(line []byte) *protocol.Refusal {
	if len(line) == 0 {
		s.endBody(nil)
		return nil
	}
	s.metadataSize += len(line)
	kind, name, _, refusal := parseField(line)
	if refusal != nil {
		return refusal
	}
	return protocol.CheckTrailer(kind, name)
}
