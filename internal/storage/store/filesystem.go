package store

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory durably creates path inside an existing directory.
func createDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, filepath.Dir(path))
}

// writeFile creates path with the contents of reader and syncs it, but not its directory.
func writeFile(fileSystem vfs.FS, path string, reader io.Reader) error {
	output, err := sstable.CreateOutput(fileSystem, path, false, nil)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, reader)
	if err == nil {
		err = output.Sync()
	}
	return errors.Join(err, output.Close())
}

// replaceFile is atomic. It is durable once the directory is synced.
func replaceFile(fileSystem vfs.FS, path string, contents []byte) error {
	if err := writeFile(fileSystem, path+".tmp", bytes.NewReader(contents)); err != nil {
		return err
	}
	return fileSystem.Rename(path+".tmp", path)
}

// readFile reads the disk, because the page cache would hide a bad sector until the next reboot.
func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // A file in memory has no descriptor.
	contents, err := io.ReadAll(file)
	return contents, errors.Join(err, file.Close())
}
