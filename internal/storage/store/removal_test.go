package store

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
)

func TestRemovalTruncatesOnlyAFileWithoutOtherLinks(t *testing.T) {
	contents := bytes.Repeat([]byte{1}, 2*minRemovalStepSize+1)
	for _, hasOtherLink := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "file")
		requireNoError(t, os.WriteFile(path, contents, 0o600))
		expectedSize := 0
		if hasOtherLink {
			requireNoError(t, os.Link(path, path+"-copy"))
			expectedSize = len(contents)
		}
		file, err := os.Open(path)
		requireNoError(t, err)
		r := newRemover()
		r.removeFile(t.Context(), path, int64(len(contents)), func() { requireNoError(t, os.Remove(path)) })
		status, err := file.Stat()
		requireNoError(t, err)
		requireNoError(t, file.Close())
		if status.Size() != int64(expectedSize) || r.backlogSize.Load() != 0 {
			t.Errorf("with another link %t: the file has %d bytes and the backlog %d, expected %d and 0", hasOtherLink, status.Size(), r.backlogSize.Load(), expectedSize)
		}
	}
}

func TestClosingStoreDoesNotWaitForAnotherRemoval(t *testing.T) {
	r, isUnlinked := newRemover(), false
	r.slot <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if r.removeFile(ctx, filepath.Join(t.TempDir(), "file"), 1, func() { isUnlinked = true }); !isUnlinked {
		t.Error("the file was not unlinked")
	}
}
