package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

func TestGatewayStartsWithSharedDirectoryOnlyIfItsClusterFileIsUpToDate(t *testing.T) {
	directory := t.TempDir()
	createGateway := func(name string, generation layout.Generation) *node {
		n := &node{config: &config.Config{ClusterID: "cluster"}, generations: layout.Generations{0, generation}}
		n.Name, n.DataDirectory, n.Logger = name, directory, slog.New(slog.DiscardHandler)
		return n
	}
	owner := createGateway("gateway-1", 1)
	if err := owner.saveGatewayGenerations(owner.generations); err != nil {
		t.Fatal(err)
	}
	for _, openError := range []error{store.ErrInUse, store.ErrWrongIdentity} {
		if err := createGateway("gateway-2", 1).loadGatewayGenerations(); err != nil {
			t.Errorf("with the stored generation: %v", err)
		}
		if err := createGateway("gateway-2", 0).loadGatewayGenerations(); !errors.Is(err, openError) {
			t.Errorf("with an older generation: %v, expected %v", err, openError)
		}
		if err := owner.closeDisk(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestGatewayWithoutUsableDirectoryAdoptsBindings(t *testing.T) {
	n := newUnstartedNode(t, 1)
	n.DataDirectory = filepath.Join(n.ConfigDirectory, config.FileName, "data")
	generations := layout.Generations{0: layout.NewGeneration(2, 12, 0), 11: layout.RetiredGeneration}
	if err := n.saveGenerations(generations); err != nil {
		t.Errorf("with bindings, which no cluster file has: %v", err)
	}
	if generations[1] = 7; n.saveGenerations(generations) == nil {
		t.Error("with a certificate that its cluster file lacks: expected an error")
	}
}

// restartGatewayAfterBinding reports whether a gateway without a usable data directory keeps a binding.
func restartGatewayAfterBinding(t *testing.T, isReboot bool) (isKept bool) {
	n := newUnstartedNode(t, 1)
	n.DataDirectory = filepath.Join(n.ConfigDirectory, config.FileName, "data")
	clearMarks := func() { _ = os.RemoveAll("/dev/shm/checkoutdb-node-" + n.Name + "@" + n.config.ClusterID) }
	t.Cleanup(clearMarks)
	learned := n.generations.Merge(layout.Generations{0: layout.NewGeneration(2, 12, 0), 12: 0})
	err := errors.Join(n.openDisk(nil, nil), n.saveGenerations(learned), n.closeDisk())
	if isReboot {
		clearMarks()
	}
	if err := errors.Join(err, n.openDisk(nil, nil), n.closeDisk()); err != nil {
		t.Fatal(err)
	}
	return n.generations.Covers(learned)
}

func TestGatewayWithoutUsableDirectoryKeepsBindingsAcrossRestart(t *testing.T) {
	if !restartGatewayAfterBinding(t, false) {
		t.Error("the gateway has forgotten the binding")
	}
}
