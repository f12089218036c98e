package wal

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A write starts only when the previous one is durable, so a frame that was written after an invalid one rules out a
// torn write. Its checksum continues that of the invalid frame, and any block may instead start with a client's bytes,
// left by a torn write or by the file's previous use. The functions of this file tell the two apart.

// findLaterSequence returns the highest sequence among the tagged frames in data that follow the first invalid one, or 0.
func (r *recovery) findLaterSequence(data []byte) (highest uint64) {
	for block := range slices.Chunk(data, r.options.Files.GetBlockSize()) {
		if len(block) < frameHeaderSize+tagSize {
			break
		}
		sequence := byteOrder.Uint64(block[12:])
		if sequence > r.last.Sequence+1 && byteOrder.Uint64(block[frameHeaderSize:]) == computeTag(r.tagKey, sequence) {
			highest = max(highest, sequence)
		}
	}
	return highest
}

// findLaterUntaggedSequence is findLaterSequence for frames whose tags cannot be tested: those of versions before 4, and
// those of a log without an intact header. At most precedingSize bytes were written between the invalid frame and data.
func (r *recovery) findLaterUntaggedSequence(data []byte, precedingSize uint64) (highest uint64) {
	if r.version >= firstTaggedVersion {
		return 0
	}
	blockSize := uint64(r.options.Files.GetBlockSize())
	invalidSequence := r.last.Sequence + 1
	predecessorsByOffset := map[uint64]position{}
	for offset := uint64(0); offset+frameHeaderSize <= uint64(len(data)); offset += blockSize {
		header := data[offset:]
		payloadSize, paddingSize, sequence := uint64(byteOrder.Uint32(header[4:])), uint64(byteOrder.Uint32(header[8:])), byteOrder.Uint64(header[12:])
		size := frameHeaderSize + payloadSize + paddingSize
		if paddingSize >= blockSize || size%blockSize != 0 || size > uint64(len(header)) {
			continue
		}
		predecessor, hasPredecessor := predecessorsByOffset[offset]
		isChained := hasPredecessor && hasChecksumOfSuccessor(header, predecessor)
		if isChained { // An obsolete frame with a corrupt sequence field can resemble a later one.
			sequence = predecessor.Sequence + 1
		}
		predecessorsByOffset[offset+size] = position{Sequence: sequence, Checksum: byteOrder.Uint32(header)}
		isLater := sequence > invalidSequence && sequence <= invalidSequence+(precedingSize+offset)/blockSize
		// Without any intact header, even a client's bytes show that frames were lost.
		if isLater && (len(r.segments) == 0 || r.isFrameBody(header[frameHeaderSize:size], payloadSize)) {
			highest = max(highest, sequence)
		}
		if isChained { // Its other blocks are payload.
			offset += size - blockSize
		}
	}
	return highest
}

// isFrameBody reports whether body is payloadSize bytes of records of this log's groups, followed by zeros.
func (r *recovery) isFrameBody(body []byte, payloadSize uint64) bool {
	records, isValid := parseRecords(body[:payloadSize])
	return isValid && len(bytes.TrimLeft(body[payloadSize:], "\x00")) == 0 && slices.ContainsFunc(records, func(record raftlog.Record) bool {
		_, isKnown := r.groupIndexes[record.Group]
		return isKnown
	})
}
