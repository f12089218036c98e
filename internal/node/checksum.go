package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"syscall"
)

var errCorruptFile = errors.New("wrong size, wrong checksum or bad sector")

// appendChecksum appends the little-endian CRC-32 of content.
func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// readChecksummedFile returns the content that was passed to appendChecksum.
func readChecksummedFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", errCorruptFile, err)
	}
	if err != nil {
		return nil, err
	}
	size := len(content) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(content[size:]) != crc32.ChecksumIEEE(content[:size]) {
		return nil, errCorruptFile
	}
	return content[:size], nil
}
