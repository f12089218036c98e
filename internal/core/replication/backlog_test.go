package replication

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestEntriesThatWaitForStoreStayCompressed(t *testing.T) {
	const entryCount, commandSize = 100, 1 << 20
	store, machine := state.NewMemoryStore(), new(recordingMachine)
	r := newTestReplica(t, machine, store)
	store.ShouldDefer = func() bool { return true }
	store.LoadRows(nil)
	data := new(entryEncoder).encodeEntry(codec.AppendBytes(nil, bytes.Repeat([]byte("a"), commandSize)))
	for index := range uint64(entryCount) {
		r.Receive(testStart, message.Message{Event: EntriesCommitted{[]raftlog.Entry{{Index: index + 1, Term: 1, Data: data}}}})
	}
	size := 0
	for _, entry := range r.unapplied {
		size += len(entry.Data)
	}
	if len(r.unapplied) != entryCount || size > 3*commandSize {
		t.Fatalf("%d entries wait with %d bytes, expected %d with at most %d", len(r.unapplied), size, entryCount, 3*commandSize)
	}
	store.Poll()
	if r.applyEntries(testStart); r.GetAppliedIndex() != entryCount || machine.calls[len(machine.calls)-1] != "a" {
		t.Fatalf("the applied index is %d after the calls %q, expected %d", r.GetAppliedIndex(), machine.calls, entryCount)
	}
}

func TestGroupsOfNodeShareOneBacklogLimit(t *testing.T) {
	const groupCount, maxTotalBytes = 5, 96 << 20
	h, data := newTestHost(), make([]byte, 64<<10)
	for range groupCount {
		addLeadingGroup(t, h).replica = newTestReplica(t, new(recordingMachine), state.NewMemoryStore())
	}
	totalBytes := 0
	for _, g := range h.groups {
		for !g.isBacklogFull() {
			g.deliveredIndex++
			g.log.appendEntry(newEntry(testTerm, g.deliveredIndex, data))
		}
		if totalBytes += g.countUnappliedBytes(); g.countUnappliedBytes() < maxInflightBytes || totalBytes > maxTotalBytes {
			t.Fatalf("group %d accepted %d bytes, and all so far %d; expected at least %d and at most %d", g.ID, g.countUnappliedBytes(), totalBytes, maxInflightBytes, maxTotalBytes)
		}
	}
}

func TestLeaderKeepsLogOfAllSnapshotsWithinNodeLimit(t *testing.T) {
	const groupCount, retainedBytes = 4, 24 << 20
	for _, busyCount := range []int{1, groupCount} {
		h, data := newTestHost(), make([]byte, 1<<20)
		h.RetainedLogBytes = retainedBytes
		for range groupCount {
			addLeadingGroup(t, h)
		}
		totalBytes := 0
		for _, g := range h.groups[:busyCount] {
			for index := range uint64(100) {
				g.log.appendEntry(newEntry(testTerm, index+1, data))
			}
			g.deliveredIndex = g.log.getLast().Index
		}
		for range 2 {
			totalBytes = 0
			for _, g := range h.groups[:busyCount] {
				g.log.truncate(g.deliveredIndex, g.getCatchUpRetention())
				totalBytes += g.log.countBytes(0, g.deliveredIndex)
			}
		}
		if maxBytes := 192<<20 + groupCount*len(data); totalBytes > maxBytes || totalBytes < 3*retainedBytes { // A log keeps whole entries.
			t.Errorf("%d groups keep %d bytes, expected %d to %d", busyCount, totalBytes, 3*retainedBytes, maxBytes)
		}
	}
}
