package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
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
	switch err := n.mergeStoredGenerations(); {
	case err == nil:
		t.Error("the start has continued; remove the known issue if an older cluster.toml can no longer revive the replaced machine")
	case errors.Is(err, fs.ErrNotExist):
		t.Logf("expected failure: %v", err)
	default:
		t.Errorf("got the error %v, expected that of the save", err)
	}
}
