package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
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
	switch err := n.mergeStoredGenerations(""); {
	case err == nil:
		t.Error("the start has continued; remove the known issue if an older cluster.toml can no longer revive the replaced machine")
	case errors.Is(err, fs.ErrNotExist):
		t.Logf("expected failure: %v", err)
	default:
		t.Errorf("got the error %v, expected that of the save", err)
	}
}

// An empty disk names no run directory, so its start leaves no link in the former one.
func TestFormerDiskWithFormerRunDirectoryIsUndetectedAsExpected(t *testing.T) {
	if damage := returnFormerDisk(t, false, 0); damage != raftlog.Undamaged {
		t.Fatalf("the former disk has Damage %d; remove the known issue", damage)
	}
	t.Log("expected failure: the former disk counts as undamaged")
}

// A start without a run directory updates no mark that the disk does not name.
func TestLatestDiskAfterStartWithoutRunDirectoryIsFlaggedAsExpected(t *testing.T) {
	_, damageAfterCopy := returnToOutdatedRunDirectory(t, false)
	dataDirectory, markDirectory := t.TempDir(), t.TempDir()
	_, formerErr := startAndAppend(t, t.TempDir(), markDirectory, true)
	_, emptyErr := startAndAppend(t, dataDirectory, "", true)
	damageAfterReplacement, lastErr := startAndAppend(t, dataDirectory, markDirectory, true)
	if err := errors.Join(formerErr, emptyErr, lastErr); err != nil {
		t.Fatal(err)
	}
	if damageAfterCopy != raftlog.RolledBack || damageAfterReplacement != raftlog.RolledBack {
		t.Fatalf("the latest disk has Damage %d after an old copy and %d after a replacement; update the known issue", damageAfterCopy, damageAfterReplacement)
	}
	t.Log("expected failure: the latest disk counts as rolled back")
}
