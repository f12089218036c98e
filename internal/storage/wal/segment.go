package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

const (
	segmentSuffix = ".wal"
	// maxSpareCount covers the segments that one checkpoint of every group releases under full load.
	maxSpareCount = 16
)

// segment is one file. The header, not the name, holds its number, so recycling needs no rename or directory sync.
type segment struct {
	name   string
	number uint64
	// fileSize is a lower bound of the file's size.
	fileSize   int
	isRecycled bool
	// maxIndexes holds, per group, an upper bound of the needed entries' indexes, or 0 if none is needed.
	maxIndexes []uint64
}

func (l *Log) getLastSegment() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // Every acknowledged write is already synced.
		l.file = nil
	}
}

// startSegment durably starts the next segment. The header has its own write: if a recycled file's old header survived
// a write that damaged its frames, recovery would stop there.
func (l *Log) startSegment() error {
	l.closeFile()
	if l.clearVoidFiles != nil {
		if err := l.clearVoidFiles(); err != nil {
			return err
		}
		l.clearVoidFiles = nil
	}
	l.releaseSegments()
	if err := l.selectStartingSegment(); err != nil {
		return err
	}
	next := l.starting
	header := segmentHeader{Incarnation: l.incarnation, Number: next.number, FirstNeeded: next.number, Previous: l.last}
	if len(l.segments) > 0 {
		header.FirstNeeded = l.segments[0].number
	}
	if _, err := io.ReadFull(l.options.Random, header.Salt[:]); err != nil {
		return err
	}
	if len(l.segments) == 0 {
		l.tagKey = byteOrder.Uint64(header.Salt[:])
	}
	payload, headerErr := binary.Append(nil, byteOrder, header)
	payload, groupsErr := appendSummaries(l.ancestry.append(byteOrder.AppendUint64(payload, l.tagKey)), l.groups, formatVersion)
	if err := errors.Join(headerErr, groupsErr); err != nil {
		return err
	}
	buffer := appendPreamble(l.reserveBuffer(preambleSize+frameHeaderSize+len(payload)), formatVersion)
	buffer = l.padToBlock(append(buffer[:preambleSize+frameHeaderSize], payload...))
	first := sealFrame(buffer[preambleSize:], len(payload), position{Sequence: max(l.last.Sequence, l.voidSequence)})

	file, err := l.options.Files.OpenFile(next.name, true)
	if err != nil {
		return err
	}
	if err = writeAndSync(file, buffer, 0); err == nil && !next.isRecycled {
		err = l.options.Files.SyncDirectory()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.segments, l.starting, l.isIncarnationUnsaved = append(l.segments, next), nil, false
	l.file, l.offset, l.last = file, len(buffer), first
	l.publishExtent()
	return nil
}

// selectStartingSegment sets l.starting to the oldest spare, or else to a new file.
func (l *Log) selectStartingSegment() error {
	if l.starting != nil {
		if l.starting.isRecycled || len(l.spares) == 0 {
			return nil
		}
		if err := l.removeFile(l.starting.name); err != nil {
			return err
		}
	}
	next := &segment{number: 1, maxIndexes: make([]uint64, len(l.groups))}
	if len(l.segments) > 0 {
		next.number = l.getLastSegment().number + 1
	}
	if len(l.spares) > 0 {
		next.name = l.spares[0].name
		if l.spares[0].number > l.extents.getDamagedNumber() { // Otherwise the file may have been deleted.
			next.fileSize, next.isRecycled = l.spares[0].fileSize, true
		}
		l.spares = l.spares[1:]
	}
	for i := 1; next.name == ""; i++ {
		name := fmt.Sprintf("%06d%s", i, segmentSuffix)
		if !slices.ContainsFunc(l.segments, func(s *segment) bool { return s.name == name }) {
			next.name = name
		}
	}
	l.starting = next
	return nil
}

// releaseSegments turns the unneeded oldest segments into spares. After an error it leaves the rest to its next call.
func (l *Log) releaseSegments() {
	count := 0
	for count < len(l.segments)-1 && !slices.ContainsFunc(l.segments[count].maxIndexes, func(index uint64) bool { return index > 0 }) {
		count++
	}
	// The mark must stop requiring a segment before the segment disappears.
	if count == 0 || l.writeMark(l.segments[count].number) != nil {
		return
	}
	l.spares = append(l.spares, l.segments[:count]...)
	l.segments = l.segments[count:]
	l.extents.removeBefore(l.segments[0].number)
	if l.starting != nil && l.starting.isRecycled {
		return // An older segment may still be intact.
	}
	for len(l.spares) > maxSpareCount && l.removeFile(l.spares[0].name) == nil {
		l.spares = l.spares[1:]
	}
}

func (l *Log) removeFile(name string) error {
	if err := l.options.Files.RemoveFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.options.Files.SyncDirectory()
}
