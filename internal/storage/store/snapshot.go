package store

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"regexp"
)

// docs/storage.md describes the stream that snapshotwriter.go writes and snapshotreader.go reads. Its integers are big-endian.
var (
	snapshotMagic = [8]byte([]byte("CKDB-SNP"))
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
	// snapshotFilePattern matches the files of a Pebble checkpoint.
	snapshotFilePattern = regexp.MustCompile(`^(\d+\.(sst|log)|MANIFEST-\d+|OPTIONS-\d+|marker\.[a-z-]+\.\d+\.[A-Z0-9-]+)$`)
)

// snapshotHeader starts each round. One with a FileCount of 0 ends the stream.
type snapshotHeader struct {
	Magic              [8]byte
	Version, FileCount uint32
}

// snapshotFileHeader precedes a file's name, its contents, and the CRC-32C of both.
type snapshotFileHeader struct {
	NameSize uint8
	Size     int64
}

const (
	// unchangedFileSize marks an sstable whose contents an earlier round had.
	unchangedFileSize = -1
	// maxSnapshotRoundCount ends a transfer that is slower than the store's writes.
	maxSnapshotRoundCount = 16
)

func (s *Store) newTransferPath(prefix string) string {
	return filepath.Join(s.path, fmt.Sprintf("%s-%d", prefix, s.transferCount.Add(1)))
}
