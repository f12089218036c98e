package format1

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkManifest fails if the manifest may have lost the records of sstables that are not among tables. Pebble takes any
// invalid record for a torn last write, and opens the state before it.
func checkManifest(fileSystem vfs.FS, path string, tables []pebble.SSTableInfo) error {
	isListed := map[string]bool{}
	for _, table := range tables {
		isListed[table.BackingSSTNum.String()+".sst"] = true
	}
	names, err := fileSystem.List(path)
	i := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") && !isListed[name] })
	if err != nil || i < 0 {
		return err
	}
	if len(tables) == 0 {
		return fmt.Errorf("the manifest in %s lists no sstable, but %s exists", path, names[i])
	}
	// An intact manifest does not list the files of an unfinished flush or compaction, or obsolete ones.
	description, err := pebble.Peek(path, fileSystem)
	if err != nil {
		return err
	}
	if err := verifyRecords(fileSystem, description.ManifestFilename); err != nil {
		return fmt.Errorf("%s does not list %s: %w", description.ManifestFilename, names[i], err)
	}
	return nil
}

// verifyRecords fails unless valid records fill the file at path.
func verifyRecords(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	for records := record.NewReader(file, 0); err == nil && records.Offset() < info.Size(); {
		var contents io.Reader
		if contents, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
