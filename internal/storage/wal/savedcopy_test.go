package wal

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func TestSavedCopyHasEntriesThatItsWriteDiscards(t *testing.T) {
	directory, restoredDirectory, groups := t.TempDir(), t.TempDir(), []layout.GroupID{0}
	log, lastIndex := openAsyncLog(t, Options{Files: NewOSFileSystem(directory), Groups: groups}, false)
	records := []raftlog.Record{{SavesFiles: true}, {IsReset: true}}
	err := log.Append(records)
	for ; errors.Is(err, raftlog.ErrInProgress); err = log.Append(records) {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, errors.Join(err, log.Close()))
	reopened, _, err := Open(Options{Files: NewOSFileSystem(directory), Groups: groups})
	requireNoError(t, err)
	requireNoError(t, errors.Join(reopened.GetDamage(), reopened.Close()))

	paths, err := filepath.Glob(filepath.Join(directory, "*.given-up-*"))
	requireNoError(t, err)
	for _, path := range paths {
		segmentName, _, _ := strings.Cut(filepath.Base(path), ".given-up-")
		requireNoError(t, os.Rename(path, filepath.Join(restoredDirectory, segmentName)))
	}
	for path, expectedCount := range map[string]int{directory: 0, restoredDirectory: int(lastIndex)} {
		logs, damage, err := ReadLogs(NewOSFileSystem(path), groups)
		requireNoError(t, errors.Join(damage, err))
		if count := len(logs[0].Entries); count != expectedCount {
			t.Errorf("the log in %s has %d entries, expected %d", path, count, expectedCount)
		}
	}
}
