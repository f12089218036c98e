package wal

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// badSectorFileSystem fails the reads of one file that overlap the offsets from start to end.
type badSectorFileSystem struct {
	*MemoryFileSystem
	name       string
	start, end int
}

func (f badSectorFileSystem) ReadFile(name string, maxSize int) ([]byte, error) {
	data, err := f.MemoryFileSystem.ReadFile(name, maxSize)
	if name == f.name && len(data) > f.start {
		return nil, syscall.EIO
	}
	return data, err
}

func (f badSectorFileSystem) ReadUncached(name string, buffer []byte, offset int) (int, error) {
	size, err := f.MemoryFileSystem.ReadUncached(name, buffer, offset)
	if name == f.name && max(offset, f.start) < min(offset+size, f.end) {
		return 0, syscall.EIO
	}
	return size, err
}

// newHarnessWithSpare returns a log with one spare, and one needed segment that has unused space.
func newHarnessWithSpare(t *testing.T) (*harness, *MemoryFileSystem) {
	h, files := newMemoryHarness(t, 1)
	h.appendRecord(createEntryRecord(1, make([]byte, 3*memoryBlockSize)))
	h.reopen()
	h.released[testGroups[0]] = 1
	h.log.Release(testGroups[0], 1)
	for index := range uint64(3) {
		h.appendRecord(createEntryRecord(index+2, slices.Repeat([]byte("x"), memoryBlockSize)))
	}
	contents := files.files[h.log.getLastSegment().name]
	contents.data = append(contents.data, make([]byte, 4*memoryBlockSize)...)
	return h, files
}

func TestUnreadableUnneededBlockKeepsLogProven(t *testing.T) {
	for block := range 4 {
		for _, isSpare := range []bool{true, false} {
			h, files := newHarnessWithSpare(t)
			name, offset := h.log.getLastSegment().name, h.log.offset+block*memoryBlockSize
			if isSpare {
				name, offset = h.log.spares[0].name, block*memoryBlockSize
			}
			h.files = badSectorFileSystem{files, name, offset, offset + 1}
			h.checkRecovered(h.reopen(), true)
			requireNoError(t, errors.Join(h.log.GetDamage(), h.log.NewVerifier().VerifyNextSegment()))
		}
	}
}

func TestUnreadableNeededBlockIsCorruption(t *testing.T) {
	intact, _ := newHarnessWithSpare(t)
	for offset := 0; offset < intact.log.offset; offset += memoryBlockSize {
		for _, hasMark := range []bool{true, false} {
			h, files := newHarnessWithSpare(t)
			h.files = badSectorFileSystem{files, h.log.getLastSegment().name, offset, h.log.offset}
			if !hasMark {
				h.marks = nil
			}
			if state := h.reopen()[testGroups[0]].State; state.IsVerified || state.Damage != raftlog.Corrupt {
				t.Errorf("offset %d, hasMark %t: the state is %+v, expected unverified and Corrupt", offset, hasMark, state)
			}
		}
	}
}

func TestWhollyUnreadableSegmentIsKept(t *testing.T) {
	h, files := newHarnessWithSpare(t)
	name := h.log.getLastSegment().name
	expected := slices.Clone(files.files[name].data)
	h.files = badSectorFileSystem{files, name, 0, math.MaxInt}
	if _, _, err := Open(h.getOptions()); !errors.Is(err, syscall.EIO) || !slices.Equal(files.files[name].data, expected) {
		t.Fatalf("Open returned %v, expected EIO and an unchanged segment", err)
	}
	h.files = files
	h.checkRecovered(h.reopen(), true)
}
