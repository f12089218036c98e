package node

import (
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

func TestUnsavedGenerationIsProblem(t *testing.T) {
	n := &node{Options: Options{DataDirectory: t.TempDir()}}
	var err error
	if n.directory, err = store.OpenDirectory(store.Options{Directory: n.DataDirectory}); err != nil {
		t.Fatal(err)
	}
	defer n.directory.Close()
	if err := os.RemoveAll(n.DataDirectory); err != nil {
		t.Fatal(err)
	}
	if err := n.saveRaisedGenerations(layout.Generations{1}); err == nil || len(n.problems.List()) != 1 {
		t.Fatalf("without a directory, the error is %v and the problems are %v; expected one of each", err, n.problems.List())
	}
	if err := os.Mkdir(n.DataDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := n.saveRaisedGenerations(layout.Generations{1}); err != nil || len(n.problems.List()) != 0 {
		t.Fatalf("the error is %v and the problems are %v; expected none", err, n.problems.List())
	}
}
