package config

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

// readEntries maps each name in directory to its content, which is empty for a subdirectory.
func readEntries(t *testing.T, directory string) map[string]string {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	contents := map[string]string{}
	for _, entry := range entries {
		var content []byte
		if !entry.IsDir() {
			content, err = os.ReadFile(filepath.Join(directory, entry.Name()))
			requireNoError(t, err)
		}
		contents[entry.Name()] = string(content)
	}
	return contents
}

func TestEachCommandSyncsItsDirectories(t *testing.T) {
	syncedEntries, originalSync := map[string]map[string]string{}, syncDirectory
	syncDirectory = func(path string) error {
		syncedEntries[path] = readEntries(t, path)
		return originalSync(path)
	}
	t.Cleanup(func() { syncDirectory = originalSync })
	root := t.TempDir()
	requireSynced := func(command string, err error) {
		requireNoError(t, err)
		requireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() && !maps.Equal(readEntries(t, path), syncedEntries[path]) {
				t.Errorf("after %s, %s has changed since its last sync", command, path)
			}
			return err
		}))
	}
	config, err := Create(filepath.Join(root, "new", "config"), buildTestTopology(5, 5, 1))
	requireSynced("init", err)
	node, exportDirectory := config.Nodes[0], filepath.Join(root, "export")
	requireSynced("rotate-token", config.StartTokenRotation(AdminToken))
	requireSynced("export-node", config.ExportNode(node.Name, exportDirectory))
	requireSynced("rotate-token --finish", config.FinishTokenRotation(AdminToken))
	requireSynced("export-node after the rotation", config.ExportNode(node.Name, exportDirectory))
	_, err = config.ReplaceNode(node.Name, node.PeerAddress, node.APIAddress)
	requireSynced("replace-node", err)
}
