package store

import (
	"fmt"
	"os"
	"path/filepath"
)

// RemoveStore deletes the files of a group whose store is not open, if it has any.
func (d *Directory) RemoveStore(groupName string) error {
	if !filepath.IsLocal(groupName) || filepath.Base(groupName) != groupName || groupName == "." {
		return fmt.Errorf("group name %q is not a valid file name", groupName)
	}
	return os.RemoveAll(d.getPath(stateDirectoryName, groupName))
}

// MeasureStore returns the size of the files of a group's store. It skips those that are deleted meanwhile.
func (d *Directory) MeasureStore(groupName string) (byteCount uint64) {
	entries, _ := os.ReadDir(d.getPath(stateDirectoryName, groupName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}
