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
	"heathmoor.example/checkoutdb/internal/storage/store"
)

func TestMergeStoredGenerations(t *testing.T) {
	for _, test := range []struct {
		name                         string
		stored, configured, expected []uint32
		isCorrupt, isMarkKept        bool
		expectedError                string
	}{
		{name: "no file", configured: []uint32{0, 5}, expected: []uint32{0, 5}, isMarkKept: true},
		{name: "old cluster file", stored: []uint32{3, 5}, configured: []uint32{3, 0}, expected: []uint32{3, 5}, isMarkKept: true},
		{name: "disk of an earlier generation", stored: []uint32{3, 5}, configured: []uint32{4, 0}, expected: []uint32{4, 5}, isMarkKept: true},
		{name: "corrupt file", stored: []uint32{0, 5}, isCorrupt: true, configured: []uint32{0, 0}, expected: []uint32{0, 0}},
		{name: "replaced", stored: []uint32{4, 0}, configured: []uint32{3, 0}, expectedError: "generation 3 of node order-1 was replaced by generation 4"},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := &node{
				Options: Options{Name: "order-1", DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
				self:    config.Node{Generation: test.configured[0]}, generations: test.configured,
			}
			path, markDirectory := filepath.Join(n.DataDirectory, generationsFileName), t.TempDir()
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
			markPath := filepath.Join(markDirectory, "wal-mark")
			if err := os.WriteFile(markPath, nil, 0o600); err != nil {
				t.Fatal(err)
			}
			err = n.mergeStoredGenerations(markDirectory)
			if test.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("error is %v; expected %q", err, test.expectedError)
				}
				return
			}
			saved, readErr := readGenerations(path, len(test.expected))
			if err := errors.Join(err, readErr); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(n.generations, test.expected) || !slices.Equal(saved, test.expected) {
				t.Errorf("merged %v and saved %v; expected %v", n.generations, saved, test.expected)
			}
			if _, err := os.Stat(markPath); (err == nil) != test.isMarkKept {
				t.Errorf("stat of the mark returned %v; expected it to exist: %t", err, test.isMarkKept)
			}
		})
	}
}
