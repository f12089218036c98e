package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

// makeUnreadable replaces path by a link to this process's memory, whose unmapped first page returns EIO.
func makeUnreadable(t *testing.T, path string) {
	t.Helper()
	if err := errors.Join(os.RemoveAll(path), os.Symlink("/proc/self/mem", path)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.ReadFile(path); !errors.Is(err, syscall.EIO) {
		t.Skipf("reading %s returned %v, expected EIO", path, err)
	}
}

func TestUnreadableChecksummedFilesCountAsCorrupt(t *testing.T) {
	n := &node{Options: Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	makeUnreadable(t, filepath.Join(n.DataDirectory, settingsFileName))
	if err := n.checkStoredSettings(); err != nil {
		t.Errorf("checkStoredSettings returned %v, expected nil", err)
	}
	path := filepath.Join(n.DataDirectory, generationsFileName)
	makeUnreadable(t, path)
	if _, err := readGenerations(path); !errors.Is(err, nodefile.ErrCorrupt) {
		t.Errorf("readGenerations returned %v, expected %v", err, nodefile.ErrCorrupt)
	}
}
