package wal

import (
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

func (h *harness) appendEntry(state raftlog.ReplicaState) {
	h.Helper()
	entries := []raftlog.Entry{{Index: h.log.groups[0].LastIndex + 1, Term: 1}}
	requireNoError(h, h.log.Append([]raftlog.Record{{Group: testGroups[0], Entries: entries, State: state}}))
}

func (h *harness) requireUnverifiedStart(files FileSystem, expected raftlog.Damage) {
	h.Helper()
	h.files = files
	if state := h.reopen()[testGroups[0]].State; state.IsVerified || state.Damage != expected {
		h.Fatalf("IsVerified is %t and Damage is %d, expected false and %d", state.IsVerified, state.Damage, expected)
	}
}

var verifiedState = raftlog.ReplicaState{
	HardState:     raftlog.HardState{Term: 1},
	RecoveryState: raftlog.RecoveryState{IsVerified: true},
}

func TestMarkOfAnotherIncarnationShowsRollback(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	old := files.Clone()
	h.marks = watermark.NewMemoryStore()
	h.requireUnverifiedStart(files, raftlog.Undamaged)
	h.appendEntry(verifiedState)
	h.requireUnverifiedStart(old, raftlog.RolledBack)
}

func TestMarkOutlivesStartsOnOtherDisks(t *testing.T) {
	h, latest := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	old := latest.Clone()
	h.appendEntry(verifiedState)
	for range 2 {
		h.requireUnverifiedStart(NewMemoryFileSystem(), raftlog.Undamaged)
		h.requireUnverifiedStart(old.Clone(), raftlog.RolledBack)
	}
	h.appendEntry(raftlog.ReplicaState{
		HardState:     raftlog.HardState{Term: 2},
		RecoveryState: raftlog.RecoveryState{IsVerified: true, RecoveryTerm: 1},
	})
	h.requireUnverifiedStart(latest, raftlog.Undamaged)
	h.requireUnverifiedStart(latest, raftlog.Undamaged)
}

func TestMarkStaysEvidenceWhileGroupIsUnconfirmedAgain(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	old := files.Clone()
	h.appendEntry(verifiedState)
	h.appendEntry(raftlog.ReplicaState{
		HardState:     raftlog.HardState{Term: 2},
		RecoveryState: raftlog.RecoveryState{IsVerified: true, RecoveryTerm: 1, HasKnownLoss: true},
	})
	h.requireUnverifiedStart(NewMemoryFileSystem(), raftlog.Undamaged)
	h.requireUnverifiedStart(old, raftlog.RolledBack)
}

func TestLaterMarkReleasesNoSegmentOfOldCopy(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	for h.log.CountSegments() < 3 {
		h.appendEntry(verifiedState)
	}
	old, entryCount := files.Clone(), h.log.groups[0].LastIndex
	h.log.Release(testGroups[0], entryCount-1)
	h.appendEntry(verifiedState)
	h.files = old
	if log := h.reopen()[testGroups[0]]; uint64(len(log.Entries)) != entryCount {
		t.Fatalf("the copy has %d entries after index %d, expected %d", len(log.Entries), log.BaseIndex, entryCount)
	}
}

func TestRevokedMarkDoesNotAccuseItsSuccessors(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	for range 2 {
		requireNoError(t, h.marks.Revoke())
		h.requireUnverifiedStart(files, raftlog.Undamaged)
	}
	requireNoError(t, h.marks.Revoke())
	options := h.getOptions()
	options.Marks = nil
	log, _, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, log.Close())
	h.requireUnverifiedStart(files, raftlog.Undamaged)
}

func TestMarkDoesNotAccuseDiskThatReturnsFromAnotherMachine(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	old := files.Clone()
	h.appendEntry(verifiedState)
	firstMachine := h.marks
	for disk, expected := range map[*MemoryFileSystem]raftlog.Damage{files: raftlog.Undamaged, old: raftlog.RolledBack} {
		for range 3 {
			h.marks = watermark.NewMemoryStore()
			h.requireUnverifiedStart(disk, raftlog.Undamaged)
			h.appendEntry(verifiedState)
		}
		h.marks = firstMachine.Clone()
		h.requireUnverifiedStart(disk, expected)
	}
}

func TestFullDiskOpensWithRevokedMark(t *testing.T) {
	for _, hasAppended := range []bool{false, true} {
		h, files := newMemoryHarness(t, 1)
		h.appendEntry(verifiedState)
		old := files.Clone()
		h.appendEntry(verifiedState)
		requireNoError(t, h.marks.Revoke())
		beforeStart := files.Clone()
		files.SetWriteError(syscall.ENOSPC)
		for range 2 {
			h.requireUnverifiedStart(files, raftlog.Undamaged)
		}
		expected := raftlog.Undamaged
		if hasAppended {
			files.SetWriteError(nil)
			h.appendEntry(raftlog.ReplicaState{HardState: raftlog.HardState{Term: 1}})
			expected = raftlog.RolledBack
		}
		h.requireUnverifiedStart(old, raftlog.RolledBack)
		h.requireUnverifiedStart(beforeStart, expected)
	}
}
