// Package nodefile is the format of the small files at the top of a data directory.
package nodefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"
)

// TopologyName is the file with the last layout.Topology that a node has adopted. A gateway has none. A node that loses it
// starts from its cluster file, and gets it again from its peers.
const TopologyName = "topology"

// ErrCorrupt is the result of Read for a file that exists.
var ErrCorrupt = errors.New("wrong size, wrong checksum or bad sector")

// AppendChecksum appends the little-endian CRC-32 of content.
func AppendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// Read returns the content that was passed to AppendChecksum.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	size := len(content) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(content[size:]) != crc32.ChecksumIEEE(content[:size]) {
		return nil, ErrCorrupt
	}
	return content[:size], nil
}
