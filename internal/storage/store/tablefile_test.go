package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The other tests use an in-memory file system, which has no direct I/O. /dev/shm refuses it before Linux 6.6.
func TestDirectTableFileKeepsContents(t *testing.T) {
	contents := make([]byte, 3*writeBufferSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents) // It never fails.
	for _, parent := range []string{t.TempDir(), "/dev/shm"} {
		directory, err := os.MkdirTemp(parent, "checkoutdb-test-")
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
		path := filepath.Join(directory, "table")
		for _, syncOffset := range []int{0, 1, directAlignment, writeBufferSize, writeBufferSize + 1} {
			for _, tailSize := range []int{0, 1, directAlignment, writeBufferSize - 1, writeBufferSize + directAlignment} {
				file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				file = newTableFile(file, &database{}, true)
				expected := contents[:syncOffset+tailSize]
				for _, part := range [][]byte{expected[:syncOffset], expected[syncOffset:]} {
					_, err := file.Write(part)
					requireNoError(t, err)
					requireNoError(t, file.Sync())
				}
				requireNoError(t, file.Close())
				if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("%s has %d bytes and error %v, expected the %d+%d written bytes", path, len(actual), err, syncOffset, tailSize)
				}
			}
		}
	}
}
