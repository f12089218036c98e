package store

import (
	"fmt"
	"path/filepath"
	"syscall"
)

// checkFreeSpace keeps work that cannot finish from filling the disk, which would stop the log.
func (t *tree) checkFreeSpace(size int64) error {
	usage, err := t.directory.fileSystem.GetDiskUsage(t.path)
	if err == nil && usage.AvailBytes < uint64(size) {
		return fmt.Errorf("%w: %s needs %d bytes and has %d", syscall.ENOSPC, t.path, size, usage.AvailBytes)
	}
	return nil
}

// reserveMigrationSpace keeps merges from using as much free space as the files in path take, until release is called.
func (d *Directory) reserveMigrationSpace(path string) (release func()) {
	var size int64
	names, _ := d.fileSystem.List(path) // The migration reports the errors.
	for _, name := range names {
		if info, err := d.fileSystem.Stat(filepath.Join(path, name)); err == nil {
			size += info.Size()
		}
	}
	d.reservedSize.Add(size)
	return func() { d.reservedSize.Add(-size) }
}
