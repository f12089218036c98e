package wal

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func TestCorruptionBeforeLastFrameIsFoundWithoutMark(t *testing.T) {
	h, intact := newMemoryHarness(t, 1)
	h.appendRecords(20)
	h.segmentSize = 1 << 20
	h.reopen()
	h.appendRecords(5)
	name, size := h.log.getLastSegment().name, h.log.offset
	h.appendRecords(1)
	for offset := range size {
		files := intact.Clone()
		files.files[name].data[offset] ^= 4
		h.files, h.marks = files, nil
		for range 2 { // The evidence must survive a restart.
			if actual := h.reopen(); !h.isComplete(actual) && actual[testGroups[0]].State.Damage != raftlog.Corrupt {
				t.Fatalf("a flipped bit at offset %d lost entries without evidence", offset)
			}
		}
	}
}

func TestCorruptObsoleteFrameIsNoEvidenceOfLoss(t *testing.T) {
	for _, version := range []uint32{firstTaggedVersion - 1, formatVersion} {
		h, files := newMemoryHarness(t, 1)
		writeFrame := func(frame []byte, previous position) position {
			var payload []byte
			if version >= firstTaggedVersion {
				payload = byteOrder.AppendUint64(nil, computeTag(h.log.tagKey, previous.Sequence+1))
			}
			return sealFrame(frame, copy(frame[frameHeaderSize:], appendRecord(payload, &raftlog.Record{Group: testGroups[0]})), previous)
		}
		blockSize := files.GetBlockSize()
		tail, previous := make([]byte, 4*blockSize), position{Sequence: 10}
		for frame := range slices.Chunk(tail, blockSize) {
			previous = writeFrame(frame, previous)
		}
		r := recovery{Log: h.log, version: version}
		r.last = position{Sequence: 40}
		findSequence := func() uint64 { return max(r.findLaterSequence(tail), r.findLaterUntaggedSequence(tail, 0)) }
		corruptFrame := tail[2*blockSize : 3*blockSize]
		corruptFrame[12] = 42
		if sequence := findSequence(); sequence != 0 {
			t.Errorf("version %d: obsolete frame 13 counts as frame %d", version, sequence)
		}
		writeFrame(corruptFrame, position{Sequence: 41})
		if sequence := findSequence(); sequence != 42 {
			t.Errorf("version %d: the later sequence number is %d after the lost write of frame 41, expected 42", version, sequence)
		}
	}
}

func TestVerifierFindsDamageAndRewriteRepairsIt(t *testing.T) {
	foundCount := 0
	for seed := range 300 {
		h, files := newMemoryHarness(t, seed)
		h.appendRecords(20)
		h.releaseEntries()
		h.reopen()
		h.appendRecords(10)
		verifier := h.log.NewVerifier()
		verifyAll := func() error {
			err := verifier.VerifyNames()
			for i := 0; err == nil && i < h.log.CountSegments(); i++ {
				err = verifier.VerifyNextSegment()
			}
			return err
		}
		requireNoError(t, verifyAll())
		if names, _ := files.ListFiles(); seed%4 == 0 {
			requireNoError(t, files.RemoveFile(names[h.random.IntN(len(names))]))
		} else {
			files.CorruptByte(h.random)
		}
		if verifyAll() != nil {
			foundCount++
			for _, group := range testGroups {
				log := h.model[group]
				requireNoError(t, h.log.Append([]raftlog.Record{{Group: group, IsReset: true, ResetIndex: log.BaseIndex, Entries: log.Entries, State: log.State}}))
			}
			h.appendRecords(30) // These reuse the damaged files.
		}
		requireNoError(t, verifyAll())
		files.Crash(h.random)
		h.checkRecovered(h.reopen(), true)
	}
	if foundCount < 100 {
		t.Fatalf("only %d faults were found, expected at least 100", foundCount)
	}
}

func TestSegmentWithCorruptHeaderIsKept(t *testing.T) {
	h, intact := newMemoryHarness(t, 1)
	h.appendRecords(40)
	for _, segment := range slices.Clone(h.log.segments) {
		files := intact.Clone()
		files.files[segment.name].data[preambleSize] ^= 4
		expected := slices.Clone(files.files[segment.name].data)
		h.files, h.marks = files, nil
		h.reopen()
		names, _ := files.ListFiles()
		if !slices.ContainsFunc(names, func(name string) bool { return slices.Equal(files.files[name].data, expected) }) {
			t.Errorf("none of %v has the contents of %s", names, segment.name)
		}
	}
}

// A void frame with a higher number would count as a lost write at the next start.
func TestSequenceContinuesAboveAllVoidFrames(t *testing.T) {
	for seed := range 20 {
		h, files := newMemoryHarness(t, seed)
		h.appendRecords(40)
		// A void segment with a single frame has no checksum to continue, and is deleted instead. The last one gets more.
		for i := 0; i < 200 || i < 300 && 2*int64(h.log.offset) < int64(h.segmentSize); i++ {
			requireNoError(t, h.log.Append([]raftlog.Record{{Group: testGroups[0]}}))
		}
		highest := h.log.last.Sequence
		for _, s := range h.log.segments[1:] {
			clear(files.files[s.name].data[:files.GetBlockSize()])
		}
		h.marks = nil
		h.reopen()
		if actual := h.log.last.Sequence; actual < highest {
			t.Errorf("seed %d: the log continues after frame %d, although frame %d was written", seed, actual, highest)
		}
	}
}
