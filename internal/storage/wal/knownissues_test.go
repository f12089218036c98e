package wal

import (
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A mark of an earlier release names no node, and only its own log tells whether it has served clients.
func TestVersion3MarkOfAbsentDiskFlagsIntactLogAsExpected(t *testing.T) {
	h, _ := newMemoryHarness(t, 1)
	h.writeVersion3Log(nil, position{}, createEntryRecord(1, nil))
	requireNoError(t, saveMark(h.runFiles, markFileName, mark{markFields: markFields{Lineage: lineageID{2}, Last: position{Sequence: 9}}}))
	if damage := h.reopen()[testGroups[0]].HardState.Damage; damage != raftlog.RolledBack {
		t.Fatalf("Damage is %d, expected the known issue's RolledBack", damage)
	}
	t.Logf("expected failure: %v", h.log.GetDamage())
}

// The node never saves the second run directory in mark-path, so its return to the first one has no PreviousRunFiles.
func TestHeaderBeforeMarkPathLosesMarkAsExpected(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	old := files.Clone()
	h.appendEntry(verifiedState)
	openOnFullDisk := func(options Options) {
		requireNoError(t, h.log.Close())
		requireNoError(t, RevokeMark(h.runFiles))
		files.SetWriteError(syscall.ENOSPC)
		log, _, err := Open(options)
		requireNoError(t, err)
		h.log, h.runFiles = log, options.RunFiles.(*MemoryFileSystem)
	}
	firstOptions, secondOptions := h.getOptions(), h.getOptions()
	secondOptions.RunFiles, secondOptions.PreviousRunFiles = NewMemoryFileSystem(), h.runFiles
	openOnFullDisk(secondOptions)
	files.SetWriteError(nil)
	h.appendEntry(verifiedState) // This writes the deferred header.
	openOnFullDisk(firstOptions)
	h.files = old
	switch state := h.reopen()[testGroups[0]].HardState; {
	case state.IsVerified:
		t.Error("IsVerified is true for the old disk, expected false")
	case state.Damage == raftlog.Undamaged:
		t.Log("expected failure: the old disk counts as undamaged")
	case state.Damage == raftlog.RolledBack:
		t.Log("the bug did not show; remove the test if it is fixed")
	default:
		t.Errorf("Damage is %d, expected %d or the known issue's %d", state.Damage, raftlog.RolledBack, raftlog.Undamaged)
	}
}
