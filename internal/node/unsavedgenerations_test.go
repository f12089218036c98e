package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// newMemberWithUnwritableDirectory removes the directory, which then refuses a new file as a full disk does.
func newMemberWithUnwritableDirectory(t *testing.T, active version.Version) *node {
	n := newUnstartedNode(t, 0)
	n.topology.gate.Activate(active)
	n.marks, n.generations[1] = watermark.NewMemoryStore(), 7
	if err := errors.Join(n.openDirectory(0), os.RemoveAll(n.DataDirectory)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.closeDisk() })
	return n
}

func TestUnsavedGenerationPreventsStartOnlyBeforeUpgradeEnds(t *testing.T) {
	for active, isStarted := range map[version.Version]bool{version.Initial: false, version.Second: true} {
		if err := newMemberWithUnwritableDirectory(t, active).mergeStoredGenerations(); (err == nil) != isStarted {
			t.Errorf("version %d: the error is %v, expected a start: %t", active, err, isStarted)
		}
	}
}

func TestUnsavedGenerationOutlastsRestartAndReachesDisk(t *testing.T) {
	n := newMemberWithUnwritableDirectory(t, version.Second)
	if err := n.mergeStoredGenerations(); err != nil {
		t.Fatal(err)
	}
	expected := layout.Generations{1: 7}
	n.generations, n.unsavedGenerations.latest = listGenerations(n.config), nil // The next process has an older cluster file.
	if err := errors.Join(n.mergeStoredGenerations(), os.Mkdir(n.DataDirectory, 0o700)); err != nil || !n.generations.Covers(expected) {
		t.Fatalf("the generations are %v with the error %v, expected %v", n.generations, err, expected)
	}
	ctx, cancel := context.WithCancel(t.Context())
	n.goroutines.Go(func() { n.retryGenerations(ctx) })
	defer n.goroutines.Wait()
	defer cancel()
	clustertest.WaitUntil(t, "the data directory has the generation", func() error {
		if stored, err := readGenerations(filepath.Join(n.DataDirectory, generationsFileName)); !stored.Covers(expected) {
			return errors.Join(errors.New("it is missing"), err)
		}
		return nil
	})
}
