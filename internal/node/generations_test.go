package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

func TestMergeStoredGenerations(t *testing.T) {
	for _, test := range []struct {
		name                         string
		stored, configured, expected layout.Generations
		isCorrupt, isMarkKept        bool
		expectedError                string
	}{
		{name: "no file", configured: layout.Generations{0, 5}, expected: layout.Generations{0, 5}, isMarkKept: true},
		{name: "old cluster file", stored: layout.Generations{3, 5}, configured: layout.Generations{3, 0}, expected: layout.Generations{3, 5}, isMarkKept: true},
		{name: "disk of an earlier generation", stored: layout.Generations{3, 5}, configured: layout.Generations{4, 0}, expected: layout.Generations{4, 5}, isMarkKept: true},
		{name: "corrupt file", stored: layout.Generations{0, 5}, isCorrupt: true, configured: layout.Generations{0, 0}, expected: layout.Generations{0, 0}},
		{name: "added node", stored: layout.Generations{3}, configured: layout.Generations{3, 5}, expected: layout.Generations{3, 5}, isMarkKept: true},
		{name: "bound spare", stored: layout.Generations{0, 1<<48 | 2<<32}, configured: layout.Generations{0, 0}, expected: layout.Generations{0, 1<<48 | 2<<32}, isMarkKept: true},
		{name: "replaced", stored: layout.Generations{4, 0}, configured: layout.Generations{3, 0}, expectedError: "generation 3 of node order-1 was replaced by generation 4"},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := &node{
				Options:     Options{Name: "order-1", DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
				generations: test.configured,
			}
			path := filepath.Join(n.DataDirectory, generationsFileName)
			var err error
			if n.directory, err = store.OpenDirectory(store.Options{Directory: n.DataDirectory}); err != nil {
				t.Fatal(err)
			}
			defer n.directory.Close()
			if test.stored != nil {
				err = n.saveGenerations(test.stored)
			}
			if test.isCorrupt {
				err = errors.Join(err, os.WriteFile(path, []byte("0123456789ab"), 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			n.marks = watermark.NewMemoryStore()
			if err := n.marks.SaveMark(watermark.HighWaterMark{}); err != nil {
				t.Fatal(err)
			}
			err = n.mergeStoredGenerations()
			if test.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("error is %v; expected %q", err, test.expectedError)
				}
				return
			}
			saved, readErr := readGenerations(path)
			if err := errors.Join(err, readErr); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(n.generations, test.expected) || !saved.Covers(test.expected) || !test.expected.Covers(saved) {
				t.Errorf("merged %v and saved %v; expected %v", n.generations, saved, test.expected)
			}
			if _, canProve, err := n.marks.SelectMark(watermark.LogIncarnation{}); err != nil || canProve != test.isMarkKept {
				t.Errorf("SelectMark returned canProve %t and %v; expected %t", canProve, err, test.isMarkKept)
			}
		})
	}
}

func TestGenerationsOfEarlierReleasesAreRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), generationsFileName)
	if err := os.WriteFile(path, nodefile.AppendChecksum([]byte{2, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0}), 0o600); err != nil {
		t.Fatal(err)
	}
	if generations, err := readGenerations(path); err != nil || !slices.Equal(generations, layout.Generations{2, 0, 257}) {
		t.Errorf("read %v with the error %v; expected [2 0 257]", generations, err)
	}
}

func TestOnlyCertifiedGenerationsOfClusterFileAreAnnounced(t *testing.T) {
	n := newUnstartedNode(t, 1)
	replaced, err := n.config.ReplaceNode("node-1", "", "")
	if err != nil {
		t.Fatal(err)
	}
	n.ConfigDirectory = t.TempDir()
	if err := replaced.ExportNode(n.Name, n.ConfigDirectory); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(n.ConfigDirectory, config.FileName)
	content, err := os.ReadFile(path)
	edited := strings.Replace(string(content), "name = \"node-0\"\n", "name = \"node-0\"\ngeneration = 4000000000\n", 1)
	if err := errors.Join(err, os.WriteFile(path, []byte(edited), 0o600), n.loadConfig()); err != nil || edited == string(content) {
		t.Fatalf("the edit has failed, with the error %v", err)
	}
	reloaded, err := n.loadClusterFile()
	if err != nil {
		t.Fatal(err)
	}
	for _, loaded := range []*config.Config{n.config, reloaded} {
		if actual, expected := listGenerations(loaded), listGenerations(replaced); !slices.Equal(actual, expected) {
			t.Errorf("the generations are %v, expected %v", actual, expected)
		}
		if generation := n.listPeers(loaded)[0].AddressGeneration; generation != 4000000000 {
			t.Errorf("the node itself accepts generation %d of node-0, expected only that of its file", generation)
		}
	}
}

func TestRemovedBoundMachineDoesNotStart(t *testing.T) {
	n := newUnstartedNode(t, 0)
	n.self.ID, n.generations[0] = 0, layout.NewGeneration(1, n.self.Machine, 0)
	stored := slices.Clone(n.generations)
	stored[n.self.Machine] = layout.RetiredGeneration
	if err := errors.Join(n.openDirectory(0), n.saveGenerations(stored), n.mergeStoredGenerations(), n.closeDisk()); !errors.Is(err, ErrRetired) {
		t.Errorf("the error is %v, expected ErrRetired", err)
	}
}
