package wal

import (
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func (h *harness) appendEntry(state raftlog.HardState) {
	h.Helper()
	entries := []raftlog.Entry{{Index: h.log.groups[0].LastIndex + 1, Term: 1}}
	requireNoError(h, h.log.Append([]raftlog.Record{{Group: testGroups[0], Entries: entries, HardState: state}}))
}

func (h *harness) requireUnverifiedStart(files FileSystem, expected raftlog.Damage) {
	h.Helper()
	h.files = files
	if state := h.reopen()[testGroups[0]].HardState; state.IsVerified || state.Damage != expected {
		h.Fatalf("IsVerified is %t and Damage is %d, expected false and %d", state.IsVerified, state.Damage, expected)
	}
}

var verifiedState = raftlog.HardState{Term: 1, IsVerified: true}

func TestMarkOfAnotherLineageShowsRollback(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendEntry(verifiedState)
	old := files.Clone()
	h.runFiles = NewMemoryFileSystem()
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
	h.appendEntry(raftlog.HardState{Term: 2, IsVerified: true, RecoveryTerm: 1})
	h.requireUnverifiedStart(latest, raftlog.Undamaged)
	h.requireUnverifiedStart(latest, raftlog.Undamaged)
}

func TestMarkStaysEvidenceWhileGroupIsUnconfirmedAgain(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	old := files.Clone()
	h.appendEntry(verifiedState)
	h.appendEntry(raftlog.HardState{Term: 2, IsVerified: true, RecoveryTerm: 1, HasKnownLoss: true})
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
		requireNoError(t, RevokeMark(h.runFiles))
		h.requireUnverifiedStart(files, raftlog.Undamaged)
	}
	requireNoError(t, RevokeMark(h.runFiles))
	options := h.getOptions()
	options.RunFiles, options.PreviousRunFiles = nil, h.runFiles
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
	firstMachine := h.runFiles.(*MemoryFileSystem)
	for disk, expected := range map[*MemoryFileSystem]raftlog.Damage{files: raftlog.Undamaged, old: raftlog.RolledBack} {
		for range 3 {
			h.runFiles = NewMemoryFileSystem()
			h.requireUnverifiedStart(disk, raftlog.Undamaged)
			h.appendEntry(verifiedState)
		}
		h.runFiles = firstMachine.Clone()
		h.requireUnverifiedStart(disk, expected)
	}
}

func TestVersion3MarkIsEvidenceOnlyIfItsDiskMayBeLatest(t *testing.T) {
	for state, expected := range map[raftlog.HardState]raftlog.Damage{
		{RecoveryTerm: 1, IsVerified: true, HasKnownLoss: true}: raftlog.Undamaged,
		{RecoveryTerm: 1, Damage: raftlog.RolledBack}:           raftlog.Undamaged,
		{RecoveryTerm: 1, IsVerified: true}:                     raftlog.RolledBack,
		{RecoveryTerm: 1}:                                       raftlog.RolledBack,
	} {
		for _, isRevoked := range []bool{false, true} {
			h, other := newMemoryHarness(t, 1)
			h.appendEntry(verifiedState)
			record := createEntryRecord(1, nil)
			record.HardState = state
			h.writeVersion3Log(nil, position{}, record)
			if isRevoked {
				requireNoError(t, RevokeMark(h.runFiles))
			}
			for range 2 {
				if actual := h.reopen()[testGroups[0]].HardState; actual.IsVerified != (state.IsVerified && !isRevoked) {
					t.Fatalf("IsVerified is %t after an upgrade of %+v with isRevoked %t", actual.IsVerified, state, isRevoked)
				}
			}
			h.requireUnverifiedStart(other, expected)
		}
	}
}

func TestFullDiskOpensWithMarkOfPreviousRunDirectory(t *testing.T) {
	for _, hasAppended := range []bool{false, true} {
		h, files := newMemoryHarness(t, 1)
		h.appendEntry(verifiedState)
		old := files.Clone()
		h.appendEntry(verifiedState)
		requireNoError(t, h.log.Close())
		requireNoError(t, RevokeMark(h.runFiles))
		beforeStart, options := files.Clone(), h.getOptions()
		h.runFiles = NewMemoryFileSystem()
		options.RunFiles, options.PreviousRunFiles = h.runFiles, options.RunFiles
		files.SetWriteError(syscall.ENOSPC)
		log, _, err := Open(options)
		requireNoError(t, err)
		h.log = log
		h.requireUnverifiedStart(files, raftlog.Undamaged)
		expected := raftlog.Undamaged
		if hasAppended {
			files.SetWriteError(nil)
			h.appendEntry(raftlog.HardState{Term: 1})
			expected = raftlog.RolledBack
		}
		h.requireUnverifiedStart(old, raftlog.RolledBack)
		h.requireUnverifiedStart(beforeStart, expected)
	}
}

// A full disk may fail to record its run directory, so each start gets the first one as PreviousRunFiles.
func TestFullDiskKeepsMarkAcrossRunDirectoryChanges(t *testing.T) {
	for _, isFirstDirectoryReused := range []bool{false, true} {
		h, files := newMemoryHarness(t, 1)
		h.appendEntry(verifiedState)
		old := files.Clone()
		h.appendEntry(verifiedState)
		requireNoError(t, h.log.Close())
		requireNoError(t, RevokeMark(h.runFiles))
		files.SetWriteError(syscall.ENOSPC)
		firstRunFiles, options := h.runFiles, h.getOptions()
		for i := range 2 {
			h.runFiles = NewMemoryFileSystem()
			options.RunFiles, options.PreviousRunFiles = h.runFiles, firstRunFiles
			if i == 1 && isFirstDirectoryReused {
				h.runFiles, options.RunFiles, options.PreviousRunFiles = firstRunFiles, firstRunFiles, nil
			}
			log, _, err := Open(options)
			requireNoError(t, err)
			h.log = log
			if i == 0 {
				requireNoError(t, log.Close())
			}
		}
		h.requireUnverifiedStart(old, raftlog.RolledBack)
		h.requireUnverifiedStart(files, raftlog.Undamaged)
	}
}

// The copy of the disk still names the first run directory, whose mark it reaches.
func TestKeptMarkDoesNotHideLossOfLaterWrites(t *testing.T) {
	for _, nextStep := range []string{"append", "restart", "release and restart"} {
		t.Run(nextStep, func(t *testing.T) {
			h, files := newMemoryHarness(t, 1)
			h.appendEntry(verifiedState)
			requireNoError(t, h.log.Close())
			requireNoError(t, RevokeMark(h.runFiles))
			old, options := files.Clone(), h.getOptions()
			options.RunFiles, options.PreviousRunFiles = NewMemoryFileSystem(), h.runFiles
			openLog := func(openOptions Options) (damage raftlog.Damage) {
				log, groupLogs, err := Open(openOptions)
				requireNoError(t, err)
				h.log = log
				return groupLogs[options.Groups[0]].HardState.Damage
			}
			files.SetWriteError(syscall.ENOSPC)
			openLog(options)
			files.SetWriteError(nil)
			restartOptions := options
			if nextStep == "release and restart" {
				requireNoError(t, h.log.ReleasePreviousMark())
				restartOptions.PreviousRunFiles = nil
			}
			if nextStep != "append" {
				requireNoError(t, h.log.Close())
				openLog(restartOptions)
			}
			h.appendEntry(verifiedState)
			requireNoError(t, h.log.Close())
			requireNoError(t, RevokeMark(options.RunFiles))
			options.Files = old
			if damage := openLog(options); damage != raftlog.RolledBack {
				t.Errorf("Damage is %d, expected %d", damage, raftlog.RolledBack)
			}
		})
	}
}
