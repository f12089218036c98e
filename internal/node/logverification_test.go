package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// appendToDisk opens the log as a node does, writes a verified record, and reports whether the disk was verified before.
func appendToDisk(t *testing.T, dataDirectory, markDirectory string) (wasVerified bool) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory, err := store.OpenDirectory(store.Options{Directory: dataDirectory, GroupCount: 1, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	n := &node{Options: Options{DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler)}, directory: directory, config: new(config.Config)}
	options := wal.Options{Files: wal.NewOSFileSystem(directory.GetLogDirectory()), Groups: []layout.GroupID{0}}
	requireNoError(n.switchMarkDirectory(markDirectory, &options))
	if markDirectory != "" {
		options.RunFiles = wal.NewOSFileSystem(markDirectory)
	}
	log, stored, err := wal.Open(options)
	requireNoError(err)
	requireNoError(n.finishMarkSwitch())
	requireNoError(log.Append([]raftlog.Record{{HardState: raftlog.HardState{Term: 1, IsVerified: true}}}))
	requireNoError(log.Close())
	requireNoError(directory.Close())
	return stored[0].HardState.IsVerified
}

func TestCopyFromBeforeRunWithAnotherRunDirectoryIsUnverified(t *testing.T) {
	for _, otherMarkDirectory := range []string{"", t.TempDir()} {
		dataDirectory, copyDirectory, markDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir()
		appendToDisk(t, dataDirectory, markDirectory)
		if !appendToDisk(t, dataDirectory, markDirectory) {
			t.Fatal("the disk is unverified after a normal restart")
		}
		if err := os.CopyFS(copyDirectory, os.DirFS(dataDirectory)); err != nil {
			t.Fatal(err)
		}
		appendToDisk(t, dataDirectory, otherMarkDirectory)
		if appendToDisk(t, copyDirectory, markDirectory) {
			t.Errorf("the old copy is verified after a run with the mark directory %q", otherMarkDirectory)
		}
	}
}

func TestMarkInPreviousDirectoryOfAnotherOwnerIsKept(t *testing.T) {
	runDirectory, firstData, secondData := t.TempDir(), t.TempDir(), t.TempDir()
	markDirectory := filepath.Join(runDirectory, "generation-0")
	if err := os.Mkdir(markDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	appendToDisk(t, secondData, markDirectory)
	// The run directory is emptied, and the first node claims it.
	if err := errors.Join(os.RemoveAll(markDirectory), os.Mkdir(markDirectory, 0o700),
		os.WriteFile(filepath.Join(runDirectory, ownerFileName), []byte("first@cluster"), 0o600)); err != nil {
		t.Fatal(err)
	}
	appendToDisk(t, firstData, markDirectory)
	appendToDisk(t, secondData, t.TempDir())
	if !appendToDisk(t, firstData, markDirectory) {
		t.Error("the second node revoked the mark of the run directory's owner")
	}
}

// A start on a full disk fails after switchMarkDirectory, and is repeated.
func TestRepeatedStartUsesMarkOfPreviousRunDirectory(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	appendEntry := func(dataDirectory, markDirectory string, startCount int) raftlog.Damage {
		directory, err := store.OpenDirectory(store.Options{Directory: dataDirectory, GroupCount: 1, Logger: slog.New(slog.DiscardHandler)})
		requireNoError(err)
		n := &node{Options: Options{DataDirectory: dataDirectory}, directory: directory, config: new(config.Config)}
		var options wal.Options
		for range startCount {
			options = wal.Options{Files: wal.NewOSFileSystem(directory.GetLogDirectory()), RunFiles: wal.NewOSFileSystem(markDirectory), Groups: []layout.GroupID{0}}
			requireNoError(n.switchMarkDirectory(markDirectory, &options))
		}
		log, stored, err := wal.Open(options)
		requireNoError(err)
		entry := raftlog.Entry{Term: 1, Index: uint64(len(stored[0].Entries)) + 1}
		record := raftlog.Record{Entries: []raftlog.Entry{entry}, HardState: raftlog.HardState{Term: 1, IsVerified: true}}
		requireNoError(errors.Join(n.finishMarkSwitch(), log.Append([]raftlog.Record{record}), log.Close(), directory.Close()))
		return stored[0].HardState.Damage
	}
	for _, startCount := range []int{1, 2} {
		dataDirectory, copyDirectory, markDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir()
		appendEntry(dataDirectory, markDirectory, 1)
		requireNoError(os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
		appendEntry(dataDirectory, markDirectory, 1)
		if damage := appendEntry(copyDirectory, t.TempDir(), startCount); damage != raftlog.RolledBack {
			t.Errorf("after %d starts, the old copy has Damage %d, expected %d", startCount, damage, raftlog.RolledBack)
		}
	}
}
