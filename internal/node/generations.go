package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

// generationsFileName is a checksummed file in the data directory, with the highest known generation of each node, which
// may exceed that in the cluster file. Without it, all generations are 0.
const generationsFileName = "generations"

// wideGenerationsFormat is the first byte of the file, before little-endian 64-bit numbers. Earlier releases wrote only
// 32-bit numbers, so their size is even.
const wideGenerationsFormat = 2

func listGenerations(config *config.Config) layout.Generations {
	return config.GetTopology().ListGenerations()
}

// mergeStoredGenerations raises n.generations to those in the locked data directory, and saves the result. After a corrupt
// file it first revokes the high-water mark, because the verification of the disk restores the lost generations.
func (n *node) mergeStoredGenerations() error {
	path := filepath.Join(n.DataDirectory, generationsFileName)
	stored, err := readGenerations(path)
	isCorrupt := errors.Is(err, nodefile.ErrCorrupt)
	if isCorrupt {
		n.Logger.Error("replacing a corrupt file", "path", path, "error", err)
	} else if err != nil {
		return err
	}
	if err := n.checkOwnGeneration(stored, path); err != nil {
		return err
	}
	if isCorrupt {
		if err := n.marks.Revoke(); err != nil {
			return err
		}
	}
	n.generations = n.generations.Merge(stored)
	if !isCorrupt && stored.Covers(n.generations) {
		return nil
	}
	return n.saveGenerations(n.generations)
}

// checkOwnGeneration returns an error if stored, which is from source, fences this process.
func (n *node) checkOwnGeneration(stored layout.Generations, source string) error {
	own := n.generations[n.self.ID]
	if successor, isFenced := stored.FindSuccessor(n.self.ID, own); isFenced {
		return n.markRetirement(fmt.Errorf("generation %v of node %s was replaced by generation %v, according to %s", own, n.Name, successor, source), stored)
	}
	return nil
}

// listStoredGenerations serves a node that has no transport yet. mergeStoredGenerations reports a bad file.
func (n *node) listStoredGenerations() []uint32 {
	generations, _ := readGenerations(filepath.Join(n.DataDirectory, generationsFileName))
	return generations.ListValidCertificates()
}

// readGenerations accepts any number of nodes, because nodes can be added.
func readGenerations(path string) (generations layout.Generations, err error) {
	content, err := nodefile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeGenerations(content)
}

func decodeGenerations(content []byte) (generations layout.Generations, err error) {
	switch {
	case len(content)%4 == 0:
		for encoded := range slices.Chunk(content, 4) {
			generations = append(generations, layout.Generation(binary.LittleEndian.Uint32(encoded)))
		}
	case len(content)%8 == 1 && content[0] == wideGenerationsFormat:
		generations = make(layout.Generations, len(content)/8)
		_, err = binary.Decode(content[1:], binary.LittleEndian, generations)
	default:
		err = nodefile.ErrCorrupt
	}
	return generations, err
}

// saveGenerations replaces the file atomically and durably.
func (n *node) saveGenerations(generations layout.Generations) error {
	if n.self.Role == config.RoleGateway {
		return n.saveGatewayGenerations(generations)
	}
	return n.writeGenerations(generations)
}

func (n *node) writeGenerations(generations layout.Generations) error {
	return n.directory.ReplaceFile(generationsFileName, nodefile.AppendChecksum(encodeGenerations(generations)))
}

func encodeGenerations(generations layout.Generations) []byte {
	content := []byte{wideGenerationsFormat}
	for _, generation := range generations {
		content = binary.LittleEndian.AppendUint64(content, uint64(generation))
	}
	return content
}
