package devcluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRunDirectoryLastsAsLongAsItsCluster(t *testing.T) {
	prepare := func(configDirectory string, isRestarted bool) (markerPath string) {
		t.Helper()
		directory, err := prepareRunDirectory(configDirectory, isRestarted)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = os.RemoveAll(directory) })
		return filepath.Join(directory, "marker")
	}
	configDirectory := t.TempDir()
	for _, test := range []struct {
		name     string
		run      func()
		isMarked bool
	}{
		{"a restart", func() { prepare(configDirectory, true) }, true},
		{"the start of another cluster", func() { prepare(t.TempDir(), false) }, true},
		{"a new cluster at the same path", func() { prepare(configDirectory, false) }, false},
		{"the cluster's deletion", func() { _ = os.Remove(configDirectory); prepare(t.TempDir(), false) }, false},
	} {
		markerPath := prepare(configDirectory, false)
		if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		test.run()
		if _, err := os.Stat(markerPath); (err == nil) != test.isMarked {
			t.Errorf("after %s, Stat returns %v; expected existence: %t", test.name, err, test.isMarked)
		}
	}
}
