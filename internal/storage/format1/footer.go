package format1

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// An sstable ends with its format's version (4 bytes) and a magic number (8 bytes).
	footerSuffixSize = 12
	// These are the versions that checkpoints and compactions wrote.
	ingestedTableVersion  = 2
	compactedTableVersion = 4
)

// footerCheckingFileSystem checks the version of each sstable that it opens, which no checksum covers. Pebble
// drops the first byte of each value if a 2 has become a 3, and panics if a 4 has become a 5.
type footerCheckingFileSystem struct{ vfs.FS }

// Open returns a corrupt sstable as a file whose ReadAt fails, so that callers handle it like a checksum mismatch.
func (f footerCheckingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err := checkTableVersion(file); pebble.IsCorruptionError(err) {
		return corruptFile{file, fmt.Errorf("sstable %s: %w", name, err)}, nil
	} else if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < footerSuffixSize { // Pebble reports a truncated footer.
		return err
	}
	var encoded [4]byte
	if _, err := file.ReadAt(encoded[:], info.Size()-footerSuffixSize); err != nil {
		return err
	}
	version := binary.LittleEndian.Uint32(encoded[:])
	if version != ingestedTableVersion && version != compactedTableVersion { // Pebble's reader can panic on another version.
		return fmt.Errorf("%w: format version %d, expected %d or %d", pebble.ErrCorruption, version, ingestedTableVersion, compactedTableVersion)
	}
	expectedVersion, err := readWriterVersion(file)
	if err == nil && version != expectedVersion {
		return fmt.Errorf("%w: format version %d, expected %d from the table's properties", pebble.ErrCorruption, version, expectedVersion)
	}
	return err
}

// readWriterVersion derives the version from the properties block, which has a checksum: only Pebble names a merger there.
func readWriterVersion(file vfs.File) (uint32, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return 0, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Comparer: comparer})
	if err != nil {
		return 0, err
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err = errors.Join(err, reader.Close()); properties.MergerName == "" {
		return ingestedTableVersion, err
	}
	return compactedTableVersion, err
}

type corruptFile struct {
	vfs.File
	err error
}

func (f corruptFile) ReadAt([]byte, int64) (int, error) { return 0, f.err }

type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }
