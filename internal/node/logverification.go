package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"heathmoor.example/checkoutdb/internal/storage/wal"
)

const (
	// markPathFileName is in the data directory. The file has the mark directory of the last process, or is empty.
	markPathFileName = "mark-path"
)

// switchMarkDirectory removes both marks if the previous process had another mark directory, or none. A mark that
// does not follow the log's writes would later prove an old copy of the disk.
func (n *node) switchMarkDirectory(markDirectory string) error {
	previous, err := os.ReadFile(filepath.Join(n.DataDirectory, markPathFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(previous) == markDirectory {
		return nil
	}
	for _, directory := range []string{string(previous), markDirectory} {
		if !filepath.IsAbs(directory) {
			continue
		}
		if err := wal.RemoveMark(wal.NewOSFileSystem(directory)); err != nil {
			return fmt.Errorf("invalidate the proof of the disk in the run directory: %w", err)
		}
	}
	return n.directory.ReplaceFile(markPathFileName, []byte(markDirectory))
}
