package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// A gateway stores only the generations. It uses its data directory from the first replacement on, and can do without
// it as long as its cluster file is up to date.

func (n *node) loadGatewayGenerations() error {
	_, err := os.Stat(filepath.Join(n.DataDirectory, generationsFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	if err := n.openDirectory(0); err != nil {
		return err
	}
	return n.mergeStoredGenerations("")
}

func (n *node) saveGatewayGenerations(generations []uint32) (err error) {
	if n.directory == nil {
		err = n.openDirectory(0)
	}
	if err == nil {
		err = n.writeGenerations(generations)
	}
	if err == nil {
		return nil
	}
	if loaded, loadError := n.loadClusterFile(); loadError == nil &&
		slices.EqualFunc(generations, listGenerations(loaded), func(known, configured uint32) bool { return known <= configured }) {
		return nil
	}
	return err
}
