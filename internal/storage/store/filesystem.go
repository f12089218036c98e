package store

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableSuffix = ".sst"

// databaseFileSystem adapts Pebble to a full disk. Pebble repeats a failed compaction without delay, and treats a
// failed manifest write as fatal.
type databaseFileSystem struct {
	vfs.FS
	database *database
}

func (f *databaseFileSystem) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	d := f.database
	create := func() error {
		file, err = f.FS.Create(name, category)
		return err
	}
	switch {
	case filepath.Dir(name) != d.path: // A copy for a snapshot, whose caller handles errors.
		err = create()
	case strings.HasSuffix(name, tableSuffix):
		if d.isBackedOff.Swap(false) {
			d.sleep(maxRetryDelay)
		}
		return f.createCompactionOutput(name, category)
	default:
		if d.retryManifestOperation("create "+filepath.Base(name), create) == nil {
			file = &manifestFile{file, d}
		}
	}
	return file, err
}

// retryManifestOperation is retryOperation, except that opening a database waits only for disk space.
func (d *database) retryManifestOperation(description string, operation func() error) error {
	if err := operation(); err == nil || !d.isServing.Load() && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return d.retryOperation(description, operation)
}

// manifestFile blocks until a write succeeds.
type manifestFile struct {
	vfs.File
	database *database
}

func (f *manifestFile) Write(data []byte) (writtenSize int, err error) {
	err = f.database.retryManifestOperation("write the manifest", func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}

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
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return writeAndClose(file, func(output io.Writer) error {
		_, err := io.Copy(output, reader)
		return err
	})
}

// writeAndClose syncs file if write succeeds, and always closes it. It bypasses the Close of vfs.NewSyncingFile, which
// returns without closing if its sync fails.
func writeAndClose(file vfs.File, write func(output io.Writer) error) error {
	output := vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	err := write(output)
	if err == nil {
		err = output.Sync()
	}
	return errors.Join(err, file.Close())
}
