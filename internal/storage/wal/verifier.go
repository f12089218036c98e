package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// extent is the durable part of a needed segment.
type extent struct {
	name   string
	number uint64
	size   int
	last   position
}

// extentList is the state that a Log shares with its Verifier.
type extentList struct {
	mutex sync.Mutex
	// extents is in ascending order of number.
	extents []extent
	// damagedNumber is the number of the last segment that existed when damage was last found.
	damagedNumber atomic.Uint64
}

// publishExtent records that the last segment is durable up to l.offset.
func (l *Log) publishExtent() {
	current, list := l.getLastSegment(), &l.extents
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if count := len(list.extents); count > 0 && list.extents[count-1].number == current.number {
		list.extents = list.extents[:count-1]
	}
	list.extents = append(list.extents, extent{current.name, current.number, l.offset, l.last})
}

func (l *extentList) removeBefore(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.extents = slices.DeleteFunc(l.extents, func(e extent) bool { return e.number < number })
}

// listAfter returns a copy of the extents whose numbers exceed number.
func (l *extentList) listAfter(number uint64) []extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.extents), func(e extent) bool { return e.number <= number })
}

func (l *extentList) getDamagedNumber() uint64 { return l.damagedNumber.Load() }

// verifiedWindowSize is the size of one read, unless a frame is larger.
const verifiedWindowSize = 256 << 10

var errCorrupt = errors.New("corrupt")

// Verifier checks the files of an open Log, concurrently with its writes. One goroutine calls it.
//
// After a method has returned an error, the Log continues in a new segment, and the earlier ones are not checked again.
// The caller must append every needed entry again, in records that reset the groups' logs.
type Verifier struct {
	// Pause, if set, runs between the reads of a segment.
	Pause   func()
	buffer  []byte
	files   FileSystem
	extents *extentList
	// verifiedNumber is the number of the segment that VerifyNextSegment read last.
	verifiedNumber uint64
}

// NewVerifier returns a Verifier of the log's files.
func (l *Log) NewVerifier() *Verifier { return &Verifier{files: l.options.Files, extents: &l.extents} }

// VerifyNames returns an error if the file of a needed segment was deleted.
func (v *Verifier) VerifyNames() error {
	for _, e := range v.extents.listAfter(v.extents.getDamagedNumber()) {
		if _, err := v.files.ReadFile(e.name, 0); isDamageError(err) && v.markDamaged(e) {
			return err
		}
	}
	return nil
}

// VerifyNextSegment returns an error if a segment is corrupt. Successive calls cycle through the needed segments.
func (v *Verifier) VerifyNextSegment() error {
	extents := v.extents.listAfter(v.extents.getDamagedNumber())
	if len(extents) == 0 {
		return nil
	}
	next := extents[max(slices.IndexFunc(extents, func(e extent) bool { return e.number > v.verifiedNumber }), 0)]
	v.verifiedNumber = next.number
	err := v.verifyFrames(next)
	if isDamageError(err) && v.markDamaged(next) {
		return err
	}
	return nil
}

// isDamageError is false for errors that say nothing about the file, such as a shortage of descriptors.
func isDamageError(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, errCorrupt)
}

// markDamaged returns false if the segment was released meanwhile, because its file may have been reused or removed.
func (v *Verifier) markDamaged(damaged extent) bool {
	extents := v.extents.listAfter(0)
	if damaged.number < extents[0].number {
		return false
	}
	v.extents.damagedNumber.Store(extents[len(extents)-1].number)
	return true
}

// verifyFrames reads one window at a time into the same buffer. Each window starts at a frame, and so at a block.
func (v *Verifier) verifyFrames(expected extent) error {
	var last position
	blockSize := v.files.GetBlockSize()
	for offset, windowSize := 0, verifiedWindowSize; last != expected.last; {
		remainingSize := expected.size - offset // A bad sector beyond it is no damage.
		windowSize = min(windowSize, (remainingSize+blockSize-1)/blockSize*blockSize)
		if len(v.buffer) < windowSize {
			v.buffer = allocateAligned(windowSize, blockSize)
		}
		size, err := v.files.ReadUncached(expected.name, v.buffer[:windowSize], offset)
		if err != nil {
			return err
		}
		isLastWindow := size < windowSize || offset+size >= expected.size
		rest, verifiedSize := v.buffer[:size], 0
		if offset == 0 {
			if start, _ := parseSegmentStart(rest); start == nil {
				return fmt.Errorf("%s has a %w header", expected.name, errCorrupt)
			}
			rest = rest[preambleSize:]
		}
		for last != expected.last {
			next, isValid := parseFrame(rest, last.Checksum)
			if !isValid || len(next.rest) == 0 && !isLastWindow { // The padding may continue.
				break
			}
			last, rest, verifiedSize = next.position, next.rest, size-len(next.rest)
		}
		offset += verifiedSize
		switch {
		case last == expected.last:
		case isLastWindow:
			return fmt.Errorf("%s has a %w frame at offset %d", expected.name, errCorrupt, offset)
		case verifiedSize == 0:
			windowSize *= 2
		case v.Pause != nil:
			v.Pause()
		}
	}
	return nil
}
