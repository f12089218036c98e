package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// GetDamage describes the corruption or loss that Open found, or returns nil. A torn last write is not damage.
func (l *Log) GetDamage() error { return l.damage }

// assessDamage looks for evidence that completed writes follow the last valid frame, and records it in every group.
func (r *recovery) assessDamage(voidNames []string) error {
	r.voidSequence = r.findLaterSequence(r.tail, 0)
	var obsoleteNames []string
	var contents [][]byte
	totalSize := len(r.tail)
	for _, name := range voidNames {
		data, err := r.options.Files.ReadFile(name, math.MaxInt)
		if err != nil {
			return err
		}
		contents, totalSize = append(contents, data), totalSize+len(data)
	}
	for i, name := range voidNames {
		if sequence := r.findLaterSequence(contents[i], uint64(totalSize-len(contents[i]))); sequence > 0 {
			// The file is the evidence until the next header overwrites it.
			r.voidSequence, r.spares = max(r.voidSequence, sequence), slices.Insert(r.spares, 0, &segment{name: name})
		} else {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	hasMark := r.isMarkConsistent && len(r.segments) > 0 && r.mark.Lineage == r.lineage
	isShort := hasMark && r.last.Sequence < r.mark.Last.Sequence
	damage := raftlog.Undamaged
	switch {
	case r.voidSequence > 0 || isShort && (len(voidNames) > 0 || r.hasNextFrame()):
		damage, r.damage = raftlog.Corrupt, fmt.Errorf("frame %d is corrupt", r.last.Sequence+1)
	case isShort:
		damage, r.damage = raftlog.RolledBack, fmt.Errorf("the log ends at frame %d, but frame %d was written", r.last.Sequence, r.mark.Last.Sequence)
	case hasMark && r.isStartMissing():
		r.damage = fmt.Errorf("segment %d is missing or has a corrupt header", r.firstNeeded)
	}
	for i := range r.groups {
		state := &r.groups[i].HardState
		state.Damage = max(state.Damage, damage)
	}
	if r.damage != nil || len(r.segments) == 0 || r.isStartMissing() { // Otherwise only a new segment's header was torn.
		for _, name := range voidNames {
			if err := r.copyAside(name); err != nil {
				return err
			}
		}
	}
	for _, name := range obsoleteNames {
		if err := r.removeFile(name); err != nil {
			return err
		}
	}
	return nil
}

// copyAside keeps a segment with a corrupt header for an operator, since its frames may be the last copy of their entries.
func (r *recovery) copyAside(name string) error {
	files := r.options.Files
	data, err := files.ReadFile(name, math.MaxInt)
	if err != nil || len(data) <= files.GetBlockSize() {
		return err
	}
	file, err := files.OpenFile(fmt.Sprintf("%s.%08x.damaged", name, crc32.ChecksumIEEE(data)), false)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(file, data, 0), file.Close(), files.SyncDirectory())
}

// findLaterSequence returns the highest sequence among the frames in data that were written after the first invalid
// one, or 0. A write starts only when the previous one is durable, so such a frame rules out a torn write.
// The checksums continue that of the invalid frame, so only the other header fields identify a frame.
// At most precedingSize bytes were written between the invalid frame and data.
func (r *recovery) findLaterSequence(data []byte, precedingSize uint64) (highest uint64) {
	blockSize := uint64(r.options.Files.GetBlockSize())
	invalidSequence := r.last.Sequence + 1
	predecessorsByOffset := map[uint64]position{}
	for offset := uint64(0); offset+frameHeaderSize <= uint64(len(data)); offset += blockSize {
		header := data[offset:]
		payloadSize, paddingSize, sequence := uint64(byteOrder.Uint32(header[4:])), uint64(byteOrder.Uint32(header[8:])), byteOrder.Uint64(header[12:])
		isPadded := paddingSize < blockSize && (frameHeaderSize+payloadSize+paddingSize)%blockSize == 0
		if !isPadded {
			continue
		}
		predecessorsByOffset[offset+frameHeaderSize+payloadSize+paddingSize] = position{sequence, byteOrder.Uint32(header)}
		if sequence <= invalidSequence || sequence > invalidSequence+(precedingSize+offset)/blockSize {
			continue
		}
		// A recycled file ends with obsolete frames, and one with a corrupt sequence number can resemble a later one.
		predecessor, hasPredecessor := predecessorsByOffset[offset]
		isObsolete := hasPredecessor && predecessor.Sequence < invalidSequence && hasChecksumOfSuccessor(header, predecessor)
		// Payload can resemble a header, so a sequence number that needs precedingSize also needs its checksum.
		isChained := hasPredecessor && predecessor.Sequence+1 == sequence && hasChecksumOfSuccessor(header, predecessor)
		if !isObsolete && (isChained || sequence <= invalidSequence+offset/blockSize) {
			highest = max(highest, sequence)
		}
	}
	return highest
}

// hasNextFrame reports whether the tail starts with a corrupt copy of the next frame, rather than with unused space.
func (r *recovery) hasNextFrame() bool {
	if len(r.tail) < frameHeaderSize {
		return false
	}
	return byteOrder.Uint64(r.tail[12:]) == r.last.Sequence+1 || hasChecksumOfSuccessor(r.tail, r.last)
}

// hasChecksumOfSuccessor reports whether data starts with the frame after previous, whatever its sequence field holds.
func hasChecksumOfSuccessor(data []byte, previous position) bool {
	frameSize := frameHeaderSize + uint64(byteOrder.Uint32(data[4:]))
	corrected := slices.Clone(data[:min(frameSize, uint64(len(data)))])
	byteOrder.PutUint64(corrected[12:], previous.Sequence+1)
	_, isValid := parseFrame(corrected, previous.Checksum)
	return isValid
}

// RemoveMark makes the next Open with runFiles return unverified groups.
func RemoveMark(runFiles FileSystem) error {
	// A corrupt path can be invalid, and names no mark either.
	if err := runFiles.RemoveFile(markFileName); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}
