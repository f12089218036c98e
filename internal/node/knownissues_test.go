package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A removed directory refuses a new file, as a full disk does.
func TestUnsavedGenerationPreventsStartAsExpected(t *testing.T) {
	n := &node{Options: Options{DataDirectory: t.TempDir()}, generations: layout.Generations{0, 1}}
	var err error
	if n.directory, err = store.OpenDirectory(store.Options{Directory: n.DataDirectory}); err != nil {
		t.Fatal(err)
	}
	defer n.directory.Close()
	if err := os.RemoveAll(n.DataDirectory); err != nil {
		t.Fatal(err)
	}
	if err = n.mergeStoredGenerations(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("got the error %v, expected that of the save", err)
	}
	// A fix must still keep an older cluster.toml from reviving the replaced machine.
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "the start failed with %v", err)
}
