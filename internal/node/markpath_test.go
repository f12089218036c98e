package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// startAndAppend opens the log as a node does, and appends an entry. Unless canSaveMarkPath, only the log is writable.
func startAndAppend(t *testing.T, dataDirectory, markDirectory string, canSaveMarkPath bool) (damage raftlog.Damage, appendErr error) {
	t.Helper()
	return startLog(t, dataDirectory, markDirectory, canSaveMarkPath, true)
}

// startLog is startAndAppend with an optional append. An empty markDirectory means no run directory.
func startLog(t *testing.T, dataDirectory, markDirectory string, canSaveMarkPath, shouldAppend bool) (damage raftlog.Damage, appendErr error) {
	t.Helper()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	logger := slog.New(slog.DiscardHandler)
	directory, err := store.OpenDirectory(store.Options{Directory: dataDirectory, GroupCount: 1, Logger: logger})
	requireNoError(err)
	if !canSaveMarkPath { // A directory with the name of the temporary file fails the write.
		path := filepath.Join(dataDirectory, markPathFileName+".tmp")
		requireNoError(os.MkdirAll(filepath.Join(path, "entry"), 0o700))
		defer os.RemoveAll(path)
	}
	n := &node{Options: Options{DataDirectory: dataDirectory, Logger: logger}, directory: directory, config: new(config.Config)}
	options := wal.Options{Files: wal.NewOSFileSystem(directory.GetLogDirectory()), RunFiles: wal.NewOSFileSystem(markDirectory), Groups: []layout.GroupID{0}}
	if markDirectory == "" {
		options.RunFiles = nil
	}
	requireNoError(n.switchMarkDirectory(markDirectory, &options))
	log, stored, err := wal.Open(options)
	requireNoError(err)
	if err := n.finishMarkSwitch(); (err == nil) != canSaveMarkPath {
		t.Fatalf("finishMarkSwitch returned %v with canSaveMarkPath %t", err, canSaveMarkPath)
	}
	entry := raftlog.Entry{Term: 1, Index: uint64(len(stored[0].Entries)) + 1}
	if shouldAppend {
		appendErr = log.Append([]raftlog.Record{{Entries: []raftlog.Entry{entry}, HardState: raftlog.HardState{Term: 1, IsVerified: true}}})
	}
	requireNoError(errors.Join(log.Close(), directory.Close()))
	return stored[0].HardState.Damage, appendErr
}

func TestUnsavedMarkPathKeepsEvidenceOfRollback(t *testing.T) {
	for _, runIndexes := range [][]int{{1, 0}, {1, 2}, {1, 1}, {1, 2, 1}, {1, 2, 0}} {
		t.Run(fmt.Sprint(runIndexes), func(t *testing.T) {
			dataDirectory, copyDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			markDirectories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
			_, firstErr := startAndAppend(t, dataDirectory, markDirectories[0], true)
			copyErr := os.CopyFS(copyDirectory, os.DirFS(dataDirectory))
			_, secondErr := startAndAppend(t, dataDirectory, markDirectories[0], true)
			if err := errors.Join(firstErr, copyErr, secondErr); err != nil {
				t.Fatal(err)
			}
			lastIndex := len(runIndexes) - 1
			for _, runIndex := range runIndexes[:lastIndex] {
				if damage, _ := startAndAppend(t, dataDirectory, markDirectories[runIndex], false); damage != raftlog.Undamaged {
					t.Fatalf("the latest disk has Damage %d in run directory %d", damage, runIndex)
				}
			}
			markDirectory := markDirectories[runIndexes[lastIndex]]
			if damage, err := startAndAppend(t, copyDirectory, markDirectory, true); damage != raftlog.RolledBack || err != nil {
				t.Errorf("the old copy has Damage %d and the error %v, expected %d and none", damage, err, raftlog.RolledBack)
			}
		})
	}
}

// After a reboot there is no mark to inherit, and no later start could find the new one.
func TestLogRefusesRecordsUntilMarkPathIsSaved(t *testing.T) {
	dataDirectory, firstMarkDirectory, secondMarkDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	if _, err := startAndAppend(t, dataDirectory, firstMarkDirectory, true); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(firstMarkDirectory); err != nil {
		t.Fatal(err)
	}
	for _, canSaveMarkPath := range []bool{false, true} {
		damage, err := startAndAppend(t, dataDirectory, secondMarkDirectory, canSaveMarkPath)
		if damage != raftlog.Undamaged || (err == nil) != canSaveMarkPath {
			t.Errorf("Damage is %d and Append returned %v with canSaveMarkPath %t", damage, err, canSaveMarkPath)
		}
	}
}

// The copy is made after the first start, and returns at the last one.
func TestRollbackWithChangeOfRunDirectoryIsDetected(t *testing.T) {
	for _, runIndexes := range [][]int{{0, 1, 0}, {0, 1, 2}, {0, 1, 2, 0}, {0, 1, 2, 1}, {0, 1, 0, 1}, {0, 1, 0, 2}} {
		t.Run(fmt.Sprint(runIndexes), func(t *testing.T) {
			dataDirectory, copyDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			markDirectories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
			requireDamage := func(dataDirectory string, runIndex int, expected raftlog.Damage) {
				t.Helper()
				if damage, err := startAndAppend(t, dataDirectory, markDirectories[runIndex], true); damage != expected || err != nil {
					t.Fatalf("got Damage %d and the error %v in run directory %d, expected %d and none", damage, err, runIndex, expected)
				}
			}
			lastIndex := len(runIndexes) - 1
			for i, runIndex := range runIndexes[:lastIndex] {
				requireDamage(dataDirectory, runIndex, raftlog.Undamaged)
				if i == 0 {
					if err := os.CopyFS(copyDirectory, os.DirFS(dataDirectory)); err != nil {
						t.Fatal(err)
					}
				}
			}
			requireDamage(copyDirectory, runIndexes[lastIndex], raftlog.RolledBack)
		})
	}
}

func TestMarkOfEarlierBootIsNotCopied(t *testing.T) {
	dataDirectory, copyDirectory, runDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir()
	for i, name := range []string{"a/boot-a-generation-0", "b/boot-a-generation-0", "a/boot-b-generation-0"} {
		if i == 2 {
			dataDirectory = copyDirectory
		}
		if damage, err := startAndAppend(t, dataDirectory, filepath.Join(runDirectory, name), true); damage != raftlog.Undamaged || err != nil {
			t.Fatalf("got Damage %d and the error %v in %s, expected neither", damage, err, name)
		}
		if i == 0 {
			if err := os.CopyFS(copyDirectory, os.DirFS(dataDirectory)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// The start that cannot save its path leaves a mark that the copy reaches.
func TestOutdatedMarkOfRunDirectoryHidesNoRollback(t *testing.T) {
	dataDirectory, copyDirectory, firstMarkDirectory, secondMarkDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir(), t.TempDir()
	_, firstErr := startAndAppend(t, dataDirectory, firstMarkDirectory, true)
	copyErr := os.CopyFS(copyDirectory, os.DirFS(dataDirectory))
	_, _ = startAndAppend(t, dataDirectory, secondMarkDirectory, false)
	_, secondErr := startAndAppend(t, dataDirectory, firstMarkDirectory, true)
	damage, lastErr := startAndAppend(t, copyDirectory, secondMarkDirectory, true)
	if err := errors.Join(firstErr, copyErr, secondErr, lastErr); damage != raftlog.RolledBack || err != nil {
		t.Errorf("the old copy has Damage %d and the error %v, expected %d and none", damage, err, raftlog.RolledBack)
	}
}

// The node changes its disk and its run directory in one stop. Its former disk then returns.
func TestFormerDiskAfterChangeOfRunDirectoryIsDetected(t *testing.T) {
	for _, c := range []struct {
		isCopy   bool
		runIndex int
	}{{false, 1}, {true, 0}, {true, 1}, {true, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if damage := returnFormerDisk(t, c.isCopy, c.runIndex); damage != raftlog.RolledBack {
				t.Errorf("the former disk has Damage %d, expected %d", damage, raftlog.RolledBack)
			}
		})
	}
}

// returnFormerDisk serves from a disk with run directory 0, and then from an empty disk or an older copy with directory 1.
// It returns the damage of the first disk with runIndex.
func returnFormerDisk(t *testing.T, isCopy bool, runIndex int) raftlog.Damage {
	t.Helper()
	formerDirectory, laterDirectory := t.TempDir(), t.TempDir()
	markDirectories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	_, err := startAndAppend(t, formerDirectory, markDirectories[0], true)
	if isCopy {
		err = errors.Join(err, os.CopyFS(laterDirectory, os.DirFS(formerDirectory)))
	}
	_, formerErr := startAndAppend(t, formerDirectory, markDirectories[0], true)
	_, laterErr := startAndAppend(t, laterDirectory, markDirectories[1], true)
	damage, lastErr := startAndAppend(t, formerDirectory, markDirectories[runIndex], true)
	if err := errors.Join(err, formerErr, laterErr, lastErr); err != nil {
		t.Fatal(err)
	}
	return damage
}

// The first run directory keeps the unrevoked mark of an abandoned disk.
func TestLatestDiskReturnsToFormerRunDirectoryUndamaged(t *testing.T) {
	dataDirectory, firstMarkDirectory, secondMarkDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	_, firstErr := startAndAppend(t, t.TempDir(), firstMarkDirectory, true)
	timeErr := os.Chtimes(filepath.Join(firstMarkDirectory, markLinkFileName), time.Time{}, time.Now().Add(-time.Minute))
	_, secondErr := startAndAppend(t, dataDirectory, secondMarkDirectory, true)
	damage, lastErr := startAndAppend(t, dataDirectory, firstMarkDirectory, true)
	if err := errors.Join(firstErr, timeErr, secondErr, lastErr); damage != raftlog.Undamaged || err != nil {
		t.Errorf("the latest disk has Damage %d and the error %v, expected neither", damage, err)
	}
}

func TestOutdatedRunDirectoryYieldsToLaterMark(t *testing.T) {
	if copyDamage, latestDamage := returnToOutdatedRunDirectory(t, true); copyDamage != raftlog.RolledBack || latestDamage != raftlog.Undamaged {
		t.Errorf("the copy has Damage %d and the latest disk %d, expected %d and %d", copyDamage, latestDamage, raftlog.RolledBack, raftlog.Undamaged)
	}
}

// returnToOutdatedRunDirectory starts an old copy with a second run directory. The latest disk then serves with the emptied
// first directory, or with none. It returns the damage of a second copy, and then of the latest disk, in the second directory.
func returnToOutdatedRunDirectory(t *testing.T, hasRunDirectory bool) (copyDamage, latestDamage raftlog.Damage) {
	t.Helper()
	dataDirectory, firstMarkDirectory, secondMarkDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	start := func(dataDirectory, markDirectory string, shouldAppend bool) raftlog.Damage {
		damage, err := startLog(t, dataDirectory, markDirectory, true, shouldAppend)
		requireNoError(err)
		return damage
	}
	copyDirectories := []string{t.TempDir(), t.TempDir()}
	for _, copyDirectory := range copyDirectories {
		start(dataDirectory, firstMarkDirectory, true)
		requireNoError(os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	}
	start(copyDirectories[0], secondMarkDirectory, false)
	requireNoError(os.Chtimes(filepath.Join(secondMarkDirectory, markLinkFileName), time.Time{}, time.Now().Add(-time.Minute)))
	if hasRunDirectory {
		requireNoError(errors.Join(os.RemoveAll(firstMarkDirectory), os.Mkdir(firstMarkDirectory, 0o700)))
	} else {
		firstMarkDirectory = ""
	}
	start(dataDirectory, firstMarkDirectory, true)
	return start(copyDirectories[1], secondMarkDirectory, false), start(dataDirectory, secondMarkDirectory, false)
}
