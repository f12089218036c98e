// Package wal is the write-ahead log that all Raft groups of a node share.
//
// It is synchronous and deterministic: it has no goroutine or clock, and one goroutine calls it. Another may use a Verifier.
package wal

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

const (
	defaultSegmentSize = 16 << 20
	// maxPreallocation bounds the zeros written ahead of a frame that extends its file, and maxPreallocatingFrame that frame.
	// Zeros would cost larger frames more in bandwidth than they save.
	maxPreallocation, maxPreallocatingFrame = 2 << 20, 64 << 10
	// maxRetainedBufferSize keeps one huge Append from pinning its buffer.
	maxRetainedBufferSize = 8 << 20
)

// Options configures Open.
type Options struct {
	// Files holds the segments.
	Files FileSystem
	// Marks can prove the disk. If it is nil, every Open returns unverified groups. The caller closes it.
	Marks  *watermark.Store
	Groups []layout.GroupID
	// DeletedGroups lose their records. Any other group in the files keeps them, and all segments from its oldest entry on,
	// because a node that has lost its topology opens its log without the groups of a resize.
	DeletedGroups []layout.GroupID
	// SegmentSize is the size in bytes at which a segment ends. The default is 16 MiB.
	SegmentSize int
	// Random supplies incarnation IDs and salts. The default is crypto/rand.
	Random io.Reader
}

// Log is an open write-ahead log.
type Log struct {
	options     Options
	incarnation watermark.LogIncarnation
	ancestry    ancestry
	last        position
	// tagKey is the secret of computeTag. Each segment inherits it from the previous one.
	tagKey uint64
	// voidSequence is the highest sequence among the frames that corruption has made void. New frames exceed it.
	voidSequence uint64
	// damage is what Open found, if anything.
	damage  error
	extents extentList
	// groups is the durable state, in the order of options.Groups and then of the files.
	groups       []groupSummary
	groupIndexes map[layout.GroupID]int

	// segments are the needed segments, oldest first; the last one receives appends. spares are the released ones.
	// Segments disappear only in ascending order, so that a gap always means damage.
	segments, spares []*segment
	// starting is the segment whose header write has failed. The header may be on disk, so only it can come next.
	starting *segment
	// clearVoidFiles, unless it is nil, precedes the next header. It can need disk space, without which Open must still succeed.
	clearVoidFiles func() error
	// file is the last segment's file, or nil if the next Append must start a segment.
	file   File
	offset int

	// mayHaveServed means that a client may depend on a write of this incarnation.
	mayHaveServed bool
	// isIncarnationUnsaved means that no header has the incarnation yet. The mark then stays provisional, or it would accuse this disk.
	isIncarnationUnsaved bool

	// savedSequence is the last frame of the latest complete copy by saveSegments.
	savedSequence uint64

	buffer      []byte
	lastIndexes []uint64
	isClosed    bool
}

// Append stores records with one write and one sync. After an error they may or may not be stored, and the call can be
// repeated. Entries must not leave a gap after the group's last index, unless the record resets the log.
func (l *Log) Append(records []raftlog.Record) error {
	if l.isClosed {
		return errors.New("append to a closed write-ahead log")
	}
	if len(records) == 0 {
		return nil
	}
	maxSize, err := l.validateRecords(records)
	if err != nil {
		return err
	}
	if savesFiles(records) {
		if err := l.saveSegments(); err != nil {
			return fmt.Errorf("save a copy of the log before its entries are discarded: %w", err)
		}
	}
	if l.needsSegment() {
		if err := l.startSegment(); err != nil {
			return fmt.Errorf("start a log segment: %w", err)
		}
	}
	frame := l.encodeFrame(records, maxSize)
	if err := l.writeFrame(frame.data); err != nil {
		if len(l.spares) > 0 {
			l.closeFile() // Overwriting a spare needs no free disk space.
		}
		return fmt.Errorf("write log frame %d: %w", frame.position.Sequence, err)
	}
	return l.finishFrame(frame, records)
}

func (l *Log) needsSegment() bool {
	return l.file == nil || l.offset >= l.options.SegmentSize || l.getLastSegment().number <= l.extents.getDamagedNumber()
}

// sealedFrame is the next frame. Its data is the start of Log.buffer.
type sealedFrame struct {
	data     []byte
	position position
}

func (l *Log) encodeFrame(records []raftlog.Record, maxSize int) sealedFrame {
	buffer := l.reserveBuffer(frameHeaderSize + maxSize)[:frameHeaderSize]
	buffer = byteOrder.AppendUint64(buffer, computeTag(l.tagKey, l.last.Sequence+1))
	for i := range records {
		buffer = appendRecord(buffer, &records[i])
	}
	payloadSize := len(buffer) - frameHeaderSize
	buffer = l.padToBlock(buffer)
	return sealedFrame{buffer, sealFrame(buffer, payloadSize, l.last)}
}

// finishFrame follows the synced write of frame, which has records.
func (l *Log) finishFrame(frame sealedFrame, records []raftlog.Record) error {
	l.offset, l.last = l.offset+len(frame.data), frame.position
	for i := range records {
		l.trackRecord(&records[i])
	}
	if cap(l.buffer) > maxRetainedBufferSize {
		l.buffer = nil
	}
	l.publishExtent()
	l.releaseSegments()
	return l.writeMark(l.segments[0].number)
}

// Release declares that group's entries up to index are no longer needed. Open may still return some of them.
func (l *Log) Release(group layout.GroupID, index uint64) {
	groupIndex, isKnown := l.groupIndexes[group]
	if !isKnown || l.isClosed {
		return
	}
	for _, s := range l.segments {
		if s.maxIndexes[groupIndex] <= index {
			s.maxIndexes[groupIndex] = 0
		}
	}
	l.releaseSegments()
}

// CountSegments returns the number of segments that are not released, including the one that is being written.
func (l *Log) CountSegments() int { return len(l.segments) }

// Close closes the last segment. It writes nothing, so it is equivalent to a process crash.
func (l *Log) Close() error {
	l.isClosed = true
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}

// validateRecords checks records against the log's state and returns an upper bound of their frame's payload size.
func (l *Log) validateRecords(records []raftlog.Record) (maxSize int, err error) {
	maxSize, l.lastIndexes = tagSize, l.lastIndexes[:0]
	for i := range l.groups {
		l.lastIndexes = append(l.lastIndexes, l.groups[i].LastIndex)
	}
	for i := range records {
		record := &records[i]
		maxSize += maxRecordOverhead
		groupIndex, isKnown := l.groupIndexes[record.Group]
		if !isKnown {
			return 0, fmt.Errorf("group %d is not in Options.Groups", record.Group)
		}
		lastIndex := &l.lastIndexes[groupIndex]
		if record.IsReset {
			*lastIndex = record.ResetIndex
		}
		for j := range record.Entries {
			entry := &record.Entries[j]
			if entry.Index == 0 || entry.Index-1 > *lastIndex || (j > 0 && entry.Index-1 != *lastIndex) {
				return 0, fmt.Errorf("group %d: entry index %d cannot follow index %d", record.Group, entry.Index, *lastIndex)
			}
			*lastIndex = entry.Index
			maxSize += maxEntryOverhead + len(entry.Data)
		}
	}
	if maxSize > maxPayloadSize {
		return 0, fmt.Errorf("records of %d bytes exceed the frame limit of %d bytes", maxSize, maxPayloadSize)
	}
	return maxSize, nil
}

// trackRecord updates the groups and the segments' needs for a durable record in the last segment.
func (l *Log) trackRecord(record *raftlog.Record) {
	groupIndex := l.groupIndexes[record.Group]
	group := &l.groups[groupIndex]
	group.State = record.State
	if record.IsReset {
		group.LastIndex = record.ResetIndex
		l.limitMaxIndexes(groupIndex, 0)
	}
	if len(record.Entries) == 0 {
		return
	}
	if firstIndex := record.Entries[0].Index; firstIndex <= group.LastIndex {
		l.limitMaxIndexes(groupIndex, firstIndex-1)
	}
	group.LastIndex = record.Entries[len(record.Entries)-1].Index
	l.getLastSegment().maxIndexes[groupIndex] = group.LastIndex
}

func (l *Log) limitMaxIndexes(groupIndex int, limit uint64) {
	for _, s := range l.segments {
		s.maxIndexes[groupIndex] = min(s.maxIndexes[groupIndex], limit)
	}
}

// writeFrame writes and syncs frame, which must be the start of l.buffer, at l.offset.
func (l *Log) writeFrame(frame []byte) error {
	current := l.getLastSegment()
	end := l.offset + len(frame)
	// Extending a file costs a file system journal commit, so a small frame extends it for the next frames too.
	if zeroCount := min(maxPreallocation, l.offset, l.options.SegmentSize-end); end > current.fileSize && zeroCount > 4*len(frame) && len(frame) < maxPreallocatingFrame {
		extended := l.padToBlock(append(frame, make([]byte, zeroCount)...))
		if writeAndSync(l.file, extended, l.offset) == nil {
			current.fileSize = l.offset + len(extended)
			return nil
		}
	}
	if err := writeAndSync(l.file, frame, l.offset); err != nil {
		return err
	}
	current.fileSize = max(current.fileSize, end)
	return nil
}

func writeAndSync(file File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

// reserveBuffer returns an empty, block-aligned buffer with capacity for size bytes, padding and preallocation.
func (l *Log) reserveBuffer(size int) []byte {
	blockSize := l.options.Files.GetBlockSize()
	size += min(maxPreallocation, l.offset) + 2*blockSize
	if cap(l.buffer) < size {
		l.buffer = allocateAligned(size+size/2, blockSize)[:0]
	}
	return l.buffer
}

func allocateAligned(size, blockSize int) []byte {
	buffer := make([]byte, size+blockSize)
	skipCount := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & uintptr(blockSize-1))
	return buffer[skipCount : skipCount+size]
}

// padToBlock appends zeros up to a block boundary, so that no later write touches a block with acknowledged data.
func (l *Log) padToBlock(buffer []byte) []byte {
	return append(buffer, make([]byte, -len(buffer)&(l.options.Files.GetBlockSize()-1))...)
}
