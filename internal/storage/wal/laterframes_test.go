package wal

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// appendUntaggedFrame appends a frame of version 3 and its padding to data.
func appendUntaggedFrame(data, payload []byte, previous position) ([]byte, position) {
	start := len(data)
	data = slices.Concat(data, make([]byte, frameHeaderSize), payload)
	data = append(data, make([]byte, -len(data)&(memoryBlockSize-1))...)
	return data, sealFrame(data[start:], len(payload), previous)
}

func createEntryRecord(index uint64, data []byte) raftlog.Record {
	return raftlog.Record{Group: testGroups[0], State: raftlog.ReplicaState{RecoveryState: raftlog.RecoveryState{IsVerified: true}}, Entries: []raftlog.Entry{{Index: index, Term: 1, Data: data}}}
}

// createForgedRecord returns an entry whose data is prefixSize bytes and then valid, chained frames from firstSequence.
func createForgedRecord(prefixSize int, firstSequence uint64) raftlog.Record {
	var frames []byte
	record, previous := createEntryRecord(1, []byte("x")), position{Sequence: firstSequence - 1}
	for range 3 {
		frames, previous = appendUntaggedFrame(frames, appendRecord(nil, &record), previous)
	}
	return createEntryRecord(1, append(bytes.Repeat([]byte("x"), prefixSize), frames...))
}

func (h *harness) appendRecord(record raftlog.Record) {
	h.Helper()
	requireNoError(h, h.log.Append([]raftlog.Record{record}))
	h.acceptRecords([]raftlog.Record{record})
}

// writeVersion3Log replaces the log by a segment with records, which overwrites the start of obsoleteData, and its mark.
// It returns the segment's files, and the offset of each record's frame.
func (h *harness) writeVersion3Log(obsoleteData []byte, previous position, records ...raftlog.Record) (files *MemoryFileSystem, offsets []int) {
	header := segmentHeader{Incarnation: watermark.LogIncarnation{1}, Salt: [8]byte{7, byte(previous.Sequence)}, Number: 5, FirstNeeded: 5, Previous: previous}
	payload, err := binary.Append(nil, byteOrder, header)
	requireNoError(h, err)
	data, last := appendUntaggedFrame(appendPreamble(nil, 3), payload, position{Sequence: previous.Sequence})
	for i := range records {
		offsets = append(offsets, len(data))
		data, last = appendUntaggedFrame(data, appendRecord(nil, &records[i]), last)
	}
	files = NewMemoryFileSystem()
	file, err := files.OpenFile("000001.wal", false)
	requireNoError(h, err)
	requireNoError(h, writeAndSync(file, append(data, obsoleteData[min(len(data), len(obsoleteData)):]...), 0))
	h.files, h.marks = files, watermark.NewMemoryStore()
	requireNoError(h, h.marks.SaveMark(watermark.HighWaterMark{Incarnation: header.Incarnation, Last: last, FirstNeeded: header.Number}))
	h.model = logModel{}.withRecords(records)
	return files, offsets
}

func TestForgedFramesInRecycledSegmentAreNoDamage(t *testing.T) {
	for alignment := range memoryBlockSize {
		for _, hasMark := range []bool{true, false} {
			h, _ := newMemoryHarness(t, alignment)
			name := h.log.getLastSegment().name
			h.appendRecord(createForgedRecord(8*memoryBlockSize+alignment, 6))
			h.reopen()
			h.released[testGroups[0]] = math.MaxUint64
			h.log.Release(testGroups[0], math.MaxUint64)
			h.reopen()
			if h.log.getLastSegment().name != name || h.log.last.Sequence != 4 {
				t.Fatalf("the log ends with frame %d in %s, expected frame 4 in %s", h.log.last.Sequence, h.log.getLastSegment().name, name)
			}
			if !hasMark {
				h.marks = nil
			}
			h.checkRecovered(h.reopen(), hasMark)
			requireNoError(t, h.log.GetDamage())
		}
	}
}

func TestForgedFramesInTornWriteAreNoDamage(t *testing.T) {
	for alignment := range memoryBlockSize {
		h, files := newMemoryHarness(t, alignment)
		offset := h.log.offset
		requireNoError(t, h.log.Append([]raftlog.Record{createForgedRecord(memoryBlockSize+alignment, h.log.last.Sequence+2)}))
		clear(files.files[h.log.getLastSegment().name].data[offset:][:memoryBlockSize])
		h.marks = nil
		h.checkRecovered(h.reopen(), false)
		requireNoError(t, h.log.GetDamage())
	}
}

func TestForgedFramesInVersion3SegmentAreNoDamage(t *testing.T) {
	const lastSequence = 101
	headerOnly := bytes.Repeat([]byte("x"), memoryBlockSize)
	sealFrame(headerOnly, 30, position{Sequence: lastSequence + 1})
	for alignment := range memoryBlockSize {
		prefixSize := 8*memoryBlockSize + alignment
		forged, small := createForgedRecord(prefixSize, lastSequence+2), createEntryRecord(1, []byte("x"))
		for _, test := range []struct {
			name            string
			hasMark         bool
			obsoleteRecords []raftlog.Record
		}{
			{"frames behind the mark", true, []raftlog.Record{forged}},
			{"frames inside an intact obsolete frame", false, []raftlog.Record{small, forged}},
			{"a header without records", false, []raftlog.Record{createEntryRecord(1, append(make([]byte, prefixSize), headerOnly...))}},
		} {
			h, _ := newMemoryHarness(t, alignment)
			obsolete, _ := h.writeVersion3Log(nil, position{}, test.obsoleteRecords...)
			h.writeVersion3Log(obsolete.files["000001.wal"].data, position{Sequence: lastSequence - 1})
			if !test.hasMark {
				h.marks = nil
			}
			if h.reopen(); h.log.GetDamage() != nil {
				t.Errorf("%s, alignment %d: %v", test.name, alignment, h.log.GetDamage())
			}
		}
	}
}

func TestVersion3SegmentOpensAndShowsCorruption(t *testing.T) {
	h, _ := newMemoryHarness(t, 1)
	data := bytes.Repeat([]byte("x"), 100)
	intact, offsets := h.writeVersion3Log(nil, position{}, createEntryRecord(1, data), createEntryRecord(2, data), createEntryRecord(3, data))
	h.files = intact.Clone()
	h.checkRecovered(h.reopen(), true)
	h.appendRecords(3)
	h.checkRecovered(h.reopen(), true)
	for offset := range offsets[2] {
		for _, isBlockLost := range []bool{false, true} {
			files := intact.Clone()
			contents := files.files["000001.wal"].data
			if contents[offset] ^= 4; isBlockLost {
				clear(contents[offset&^(memoryBlockSize-1):][:memoryBlockSize])
			}
			h.files, h.marks = files, nil
			if actual := h.reopen()[testGroups[0]]; len(actual.Entries) < 3 && actual.State.Damage != raftlog.Corrupt {
				t.Fatalf("damage at offset %d (isBlockLost %t) lost entries without evidence", offset, isBlockLost)
			}
		}
	}
}

func TestSingleFrameAfterCorruptHeaderIsDamage(t *testing.T) {
	for _, isUpgrade := range []bool{false, true} {
		h, files := newMemoryHarness(t, 1)
		h.appendRecord(createEntryRecord(1, []byte("x")))
		if isUpgrade {
			files, _ = h.writeVersion3Log(nil, position{}, createEntryRecord(1, []byte("x")))
		}
		h.marks = nil
		for range 6 { // Each start adds a segment without frames, and an incarnation.
			h.reopen()
		}
		h.appendRecord(createEntryRecord(2, []byte("x")))
		for _, s := range h.log.segments[1:6] {
			requireNoError(t, files.RemoveFile(s.name))
		}
		contents := files.files[h.log.getLastSegment().name]
		clear(contents.data[:memoryBlockSize])
		if damage := h.reopen()[testGroups[0]].State.Damage; damage != raftlog.Corrupt {
			t.Errorf("isUpgrade %t: Damage is %d, expected Corrupt", isUpgrade, damage)
		}
	}
}
