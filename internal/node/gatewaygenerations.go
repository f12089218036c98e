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
// it as long as its cluster file is up to date. It then keeps them beside the high-water marks, until the machine reboots.

// openGatewayMarks adopts the generations that an earlier process could not save in the data directory.
func (n *node) openGatewayMarks() (err error) {
	var content []byte
	if n.marks, err = n.openMarks(); err == nil {
		content, err = n.marks.ReadGenerations()
	}
	unsaved, decodeError := decodeGenerations(content)
	if err := errors.Join(err, decodeError); err != nil {
		n.Logger.Warn("this gateway can keep replacements only in its data directory", "error", err)
	}
	if err := n.checkOwnGeneration(unsaved, "its run directory"); err != nil {
		return err
	}
	n.generations = n.generations.Merge(unsaved)
	return nil
}

func (n *node) loadGatewayGenerations() error {
	path := filepath.Join(n.DataDirectory, generationsFileName)
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	if err := n.openDirectory(0); err != nil {
		// Another gateway may own the directory. It replaces the file atomically, so reading needs no lock.
		if stored, readError := readGenerations(path); readError == nil && n.generations.Merge(n.config.ListUncertifiedGenerations()).Covers(omitBindings(stored)) {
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
	if loaded, loadError := n.loadClusterFile(); loadError == nil && listGenerations(loaded).Merge(loaded.ListUncertifiedGenerations()).Covers(omitBindings(generations)) {
		return n.marks.SaveGenerations(encodeGenerations(generations))
	}
	return err
}

// omitBindings keeps what a cluster file can have. A gateway is in no quorum and relays nothing, so a reboot may erase a
// binding, which it learns again before it uses any member; see peerFilter. Otherwise an automatic replacement would cut off a gateway without a directory.
func omitBindings(generations layout.Generations) layout.Generations {
	certificates := make(layout.Generations, len(generations))
	for node, generation := range generations {
		if generation < layout.RetiredGeneration {
			certificates[node] = generation
		}
	}
	return certificates
}
