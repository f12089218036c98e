package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// generationsFileName is in the data directory. The file has the highest known generation of each node, which may exceed
// that in the cluster file, and then a CRC-32, all as little-endian 32-bit numbers. Without it, all generations are 0.
const generationsFileName = "generations"

func listGenerations(config *config.Config) []uint32 {
	generations := make([]uint32, len(config.Nodes))
	for id, peer := range config.Nodes {
		generations[id] = peer.Generation
	}
	return generations
}

// mergeStoredGenerations raises n.generations to those in the locked data directory, and saves the result. After a corrupt
// file it first revokes the mark in markDirectory, if any, because the verification of the disk restores the lost generations.
func (n *node) mergeStoredGenerations(markDirectory string) error {
	path := filepath.Join(n.DataDirectory, generationsFileName)
	stored, err := readGenerations(path, len(n.generations))
	isCorrupt := errors.Is(err, errCorruptFile)
	if isCorrupt {
		n.Logger.Error("replacing a corrupt file", "path", path, "error", err)
	} else if err != nil {
		return err
	}
	if generation := stored[n.self.ID]; generation > n.self.Generation {
		return fmt.Errorf("generation %d of node %s was replaced by generation %d, according to %s", n.self.Generation, n.Name, generation, path)
	}
	if markDirectory != "" && isCorrupt {
		if err := wal.RevokeMark(wal.NewOSFileSystem(markDirectory)); err != nil {
			return err
		}
	}
	for id, generation := range stored {
		n.generations[id] = max(n.generations[id], generation)
	}
	if !isCorrupt && slices.Equal(stored, n.generations) {
		return nil
	}
	return n.saveGenerations(n.generations)
}

// listStoredGenerations serves a node that has no transport yet. mergeStoredGenerations reports a bad file.
func (n *node) listStoredGenerations() []uint32 {
	generations, _ := readGenerations(filepath.Join(n.DataDirectory, generationsFileName), len(n.config.Nodes))
	return generations
}

// readGenerations returns nodeCount values, which are 0 after an error.
func readGenerations(path string, nodeCount int) ([]uint32, error) {
	generations := make([]uint32, nodeCount)
	content, err := readChecksummedFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return generations, nil
	}
	if err != nil {
		return generations, err
	}
	if len(content) != binary.Size(generations) {
		return generations, errCorruptFile
	}
	_, err = binary.Decode(content, binary.LittleEndian, generations)
	return generations, err
}

// saveGenerations replaces the file atomically and durably.
func (n *node) saveGenerations(generations []uint32) error {
	if n.self.Role == config.RoleGateway {
		return n.saveGatewayGenerations(generations)
	}
	return n.writeGenerations(generations)
}

func (n *node) writeGenerations(generations []uint32) error {
	content, err := binary.Append(nil, binary.LittleEndian, generations)
	if err != nil {
		return err
	}
	return n.directory.ReplaceFile(generationsFileName, appendChecksum(content))
}
