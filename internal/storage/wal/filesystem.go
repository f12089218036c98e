package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// FileSystem is one flat directory.
type FileSystem interface {
	// ListFiles returns the file names in ascending order.
	ListFiles() ([]string, error)
	// ReadFile returns at most maxSize bytes from the start of a file. The caller owns the result.
	ReadFile(name string, maxSize int) ([]byte, error)
	// ReadUncached fills as much of buffer as the file has from offset, from the disk itself. The caller aligns both to GetBlockSize.
	ReadUncached(name string, buffer []byte, offset int) (size int, err error)
	// OpenFile opens a file for writing, and creates it if it is missing. With isWriteThrough, the caller syncs after
	// every write and aligns each write's address, offset and length to GetBlockSize.
	OpenFile(name string, isWriteThrough bool) (File, error)
	RemoveFile(name string) error
	// SyncDirectory makes earlier creations and removals durable.
	SyncDirectory() error
	// GetBlockSize returns the largest unit that an interrupted write can damage. It is a power of two.
	GetBlockSize() int
}

// File is an open file of a FileSystem.
type File interface {
	io.WriterAt
	io.Closer
	Sync() error
}

const osBlockSize = 4096

type osFileSystem struct{ directory string }

// NewOSFileSystem returns the operating system's files in directory, which is created on first use.
func NewOSFileSystem(directory string) FileSystem { return osFileSystem{directory} }

func (f osFileSystem) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(f.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (f osFileSystem) ReadFile(name string, maxSize int) ([]byte, error) {
	file, err := os.Open(filepath.Join(f.directory, name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), int64(maxSize)))
	_, err = io.ReadFull(file, data)
	// Cached pages would hide later corruption from the next read, and slow down direct writes.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	return data, err
}

func (f osFileSystem) ReadUncached(name string, buffer []byte, offset int) (int, error) {
	path := filepath.Join(f.directory, name)
	file, err := openDirect(path, os.O_RDONLY)
	if errors.Is(err, syscall.EINVAL) {
		file, err = os.Open(path)
	}
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	// ReadAt would follow a short read with one at an unaligned offset.
	size, err := syscall.Pread(int(file.Fd()), buffer, int64(offset))
	if err != nil {
		return 0, &os.PathError{Op: "read", Path: path, Err: err}
	}
	return size, nil
}

func (f osFileSystem) OpenFile(name string, isWriteThrough bool) (File, error) {
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return nil, err
	}
	path, flags := filepath.Join(f.directory, name), os.O_WRONLY|os.O_CREATE
	if isWriteThrough {
		file, err := openDirect(path, flags|syscall.O_DSYNC)
		if err == nil {
			// The io_uring write of a killed process keeps its file, and so this lock, until it ends. It must not land in a
			// recycled segment. The data directory's own lock has shown that the file system has locks.
			_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
			return &writeThroughFile{File: file}, nil
		}
		if !errors.Is(err, syscall.EINVAL) {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// openDirect returns EINVAL if the file system has no O_DIRECT, as tmpfs before Linux 6.6, or none for osBlockSize.
func openDirect(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_DIRECT, 0o600)
	var status unix.Statx_t
	if err == nil && unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && !acceptsAlignedBlocks(&status) {
		return nil, errors.Join(syscall.EINVAL, file.Close())
	}
	return file, err
}

// acceptsAlignedBlocks is true if the kernel reports no alignment, as before Linux 6.1.
func acceptsAlignedBlocks(status *unix.Statx_t) bool {
	return status.Mask&unix.STATX_DIOALIGN == 0 || max(status.Dio_mem_align, status.Dio_offset_align) <= osBlockSize
}

func (f osFileSystem) RemoveFile(name string) error {
	return os.Remove(filepath.Join(f.directory, name))
}

func (f osFileSystem) SyncDirectory() error {
	directory, err := os.Open(f.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (osFileSystem) GetBlockSize() int { return osBlockSize }

// writeThroughFile is opened with O_DSYNC, so a successful write needs no second system call.
type writeThroughFile struct {
	*os.File
	isSynced bool
}

func (f *writeThroughFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(data, offset)
	f.isSynced = err == nil
	return size, err
}

func (f *writeThroughFile) Sync() error {
	if f.isSynced {
		return nil
	}
	return f.File.Sync()
}
