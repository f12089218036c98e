package wal

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// GetDamage describes the corruption or loss that Open found, or returns nil. A torn last write is not damage.
func (l *Log) GetDamage() error { return l.damage }

// assessDamage looks for evidence that completed writes follow the last valid frame, and records it in every group.
func (r *recovery) assessDamage(voidNames []string) error {
	hasMark := r.isMarkConsistent && len(r.segments) > 0 && r.mark.Incarnation == r.incarnation
	isShort := hasMark && r.last.Sequence < r.mark.Last.Sequence
	r.voidSequence = r.findLaterSequence(r.tail)
	if !hasMark || isShort { // Otherwise the mark shows that no acknowledged frame follows, and untagged ones can be forged.
		r.voidSequence = max(r.voidSequence, r.findLaterUntaggedSequence(r.tail, 0))
	}
	var obsoleteNames []string
	var contents [][]byte
	totalSize := len(r.tail)
	for _, name := range voidNames {
		data, err := r.readSegment(name, math.MaxInt)
		if err != nil {
			return err
		}
		contents, totalSize = append(contents, data), totalSize+len(data)
	}
	for i, name := range voidNames {
		data := contents[i]
		if sequence := max(r.findLaterSequence(data), r.findLaterUntaggedSequence(data, uint64(totalSize-len(data)))); sequence > 0 {
			// The file is the evidence until the next header overwrites it.
			r.voidSequence, r.spares = max(r.voidSequence, sequence), slices.Insert(r.spares, 0, &segment{name: name})
		} else {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	damage := raftlog.Undamaged
	switch {
	case r.voidSequence > 0 || isShort && (len(voidNames) > 0 || r.hasNextFrame() || r.mayHaveUnreadableFrames(voidNames)):
		damage, r.damage = raftlog.Corrupt, fmt.Errorf("frame %d is corrupt", r.last.Sequence+1)
	case isShort:
		damage, r.damage = raftlog.RolledBack, fmt.Errorf("the log ends at frame %d, but frame %d was written", r.last.Sequence, r.mark.Last.Sequence)
	case !hasMark && r.mayHaveUnreadableFrames(voidNames):
		damage, r.damage = raftlog.Corrupt, fmt.Errorf("an unreadable block may hold frame %d", r.last.Sequence+1)
	case r.isMarkPresent && !hasMark && len(r.segments) > 0:
		damage, r.damage = raftlog.RolledBack, fmt.Errorf("the log is not the one to which this node has written frame %d", r.mark.Last.Sequence)
	case hasMark && r.isStartMissing():
		r.damage = fmt.Errorf("segment %d is missing or has a corrupt header", r.firstNeeded)
	}
	for i := range r.groups {
		state := &r.groups[i].State
		state.Damage, state.IsGivenUp = max(state.Damage, damage), state.IsGivenUp && damage == raftlog.Undamaged
	}
	if r.damage == nil && len(r.segments) > 0 && !r.isStartMissing() { // Only a new segment's header was torn.
		voidNames = nil
	}
	r.clearVoidFiles = func() error { return r.copyAndRemove(voidNames, obsoleteNames) }
	return nil
}

func (r *recovery) copyAndRemove(copiedNames, removedNames []string) error {
	for _, name := range copiedNames {
		if err := r.copyAside(name); err != nil {
			return err
		}
	}
	for _, name := range removedNames {
		if err := r.removeFile(name); err != nil {
			return err
		}
	}
	return nil
}

// copyAside keeps a segment with a corrupt header for an operator, since its frames may be the last copy of their entries.
func (r *recovery) copyAside(name string) error {
	files := r.options.Files
	data, err := r.readSegment(name, math.MaxInt)
	if err != nil || len(data) <= files.GetBlockSize() {
		return err
	}
	return writeFileDurably(files, fmt.Sprintf("%s.%08x.damaged", name, crc32.ChecksumIEEE(data)), data)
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
