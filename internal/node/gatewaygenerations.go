package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A gateway stores only the generations. It uses its data directory from the first replacement on, and can do without
// it as long as its cluster file is up to date.

func (n *node) loadGatewayGenerations() error {
	path := filepath.Join(n.DataDirectory, generationsFileName)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	if err := n.openDirectory(0); err != nil {
		// Another gateway may own the directory. It replaces the file atomically, so reading needs no lock.
		if stored, readError := readGenerations(path); readError == nil && n.generations.Covers(omitBindings(stored)) {
			return nil
		}
		return fmt.Errorf("%w; give this gateway the newest cluster file, or a directory of its own", err)
	}
	return n.mergeStoredGenerations()
}

func (n *node) saveGatewayGenerations(generations layout.Generations) (err error) {
	if n.directory == nil {
		err = n.openDirectory(0)
	}
	if err == nil {
		err = n.writeGenerations(generations)
	}
	if err == nil {
		return nil
	}
	if loaded, loadError := n.loadClusterFile(); loadError == nil && listGenerations(loaded).Covers(omitBindings(generations)) {
		return nil
	}
	return err
}

// omitBindings keeps what a cluster file can have. A gateway is in no quorum and relays nothing, so it may forget a
// binding, which its next handshake restores. Otherwise an automatic replacement would cut off a gateway without a directory.
func omitBindings(generations layout.Generations) layout.Generations {
	certificates := make(layout.Generations, len(generations))
	for node, generation := range generations {
		if generation < layout.RetiredGeneration {
			certificates[node] = generation
		}
	}
	return certificates
}
