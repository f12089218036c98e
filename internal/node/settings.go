package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

// settingsFileName is a checksummed file in the data directory, with the layout.Fingerprint of the data as JSON.
const settingsFileName = "settings"

// checkStoredSettings returns an error if the data directory was written with other settings than the cluster file has.
func (n *node) checkStoredSettings() error {
	path := filepath.Join(n.DataDirectory, settingsFileName)
	content, err := nodefile.Read(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, nodefile.ErrCorrupt):
		n.Logger.Error("replacing a corrupt file; only the peers verify this node's settings", "path", path, "error", err)
		return nil
	case err != nil:
		return err
	case n.config.IsSpare(n.self): // It opens no data. If it has lost its topology file, it restarts as a member once it has another.
		return nil
	}
	var stored layout.Fingerprint
	if err := json.Unmarshal(content, &stored); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	differences := n.config.ComputeDiskFingerprint(n.self).ListDifferences(stored)
	// The directory's identity check refuses another cluster's data, and names both clusters.
	if len(differences) == 0 || slices.Contains(differences, config.ClusterIDSetting) {
		return nil
	}
	return fmt.Errorf("%s differs in %s from the settings with which %s was written; restore the original values, "+
		"or, if this node has never joined its cluster, empty the directory",
		filepath.Join(n.ConfigDirectory, config.FileName), strings.Join(differences, ", "), n.DataDirectory)
}

// saveSettings writes a missing or corrupt settings file. The stores must be open: data that has no settings file is
// compared with the settings when it is migrated.
func (n *node) saveSettings() error {
	if len(n.stores) == 0 {
		return nil
	}
	if err := n.copyClusterFile(); err != nil {
		n.Logger.Warn("cannot copy the cluster file into the data directory, so dump may need --config", "error", err)
	}
	if _, err := nodefile.Read(filepath.Join(n.DataDirectory, settingsFileName)); err == nil {
		return nil
	}
	content, err := json.Marshal(n.config.ComputeDiskFingerprint(n.self))
	if err != nil {
		return err
	}
	return n.directory.ReplaceFile(settingsFileName, nodefile.AppendChecksum(content))
}

// copyClusterFile lets dump read the data directory by itself. The stores do not record their groups' IDs and slots.
func (n *node) copyClusterFile() error {
	content, err := os.ReadFile(filepath.Join(n.ConfigDirectory, config.FileName))
	if err != nil {
		return err
	}
	if stored, err := os.ReadFile(filepath.Join(n.DataDirectory, config.FileName)); err == nil && bytes.Equal(stored, content) {
		return nil
	}
	return n.directory.ReplaceFile(config.FileName, content)
}
