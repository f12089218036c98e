package store

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	writeBufferSize = bytesPerSync
	directAlignment = 4 << 10
)

var tableBuffers = sync.Pool{New: func() any {
	memory := make([]byte, writeBufferSize+directAlignment)
	return (*[writeBufferSize]byte)(memory[-uintptr(unsafe.Pointer(&memory[0]))%directAlignment:])
}}

// tableFile replaces Pebble's one system call per block with one per writeBufferSize.
type tableFile struct {
	vfs.File
	database     *database
	buffer       *[writeBufferSize]byte
	bufferedSize int
	isDirect     bool
}

// newTableFile bypasses the page cache if isDirect is set and the file system allows it. In a virtual machine,
// allocating the cache's pages can cost a third of a checkpoint.
func newTableFile(file vfs.File, d *database, isDirect bool) vfs.File {
	isDirect = isDirect && file.Fd() != vfs.InvalidFd && setDirectIO(file.Fd(), true) == nil
	return &tableFile{File: file, database: d, buffer: tableBuffers.Get().(*[writeBufferSize]byte), isDirect: isDirect}
}

func (f *tableFile) Write(data []byte) (writtenSize int, err error) {
	if f.buffer == nil || f.database.isAborted.Load() {
		return 0, errClosed
	}
	for writtenSize < len(data) && err == nil {
		size := copy(f.buffer[f.bufferedSize:], data[writtenSize:])
		writtenSize += size
		if f.bufferedSize += size; f.bufferedSize == writeBufferSize {
			err = f.flushBuffer()
		}
	}
	return writtenSize, err
}

// flushBuffer releases the buffer after an error, so that no later write or sync can succeed.
func (f *tableFile) flushBuffer() (err error) {
	if f.buffer == nil {
		return errClosed
	}
	if f.isDirect && f.bufferedSize%directAlignment != 0 {
		f.isDirect, err = false, setDirectIO(f.Fd(), false)
	}
	if err == nil && f.bufferedSize > 0 {
		_, err = f.File.Write(f.buffer[:f.bufferedSize])
	}
	if f.bufferedSize = 0; err != nil {
		f.releaseBuffer()
	}
	return err
}

func (f *tableFile) releaseBuffer() {
	if f.buffer != nil {
		tableBuffers.Put(f.buffer)
		f.buffer = nil
	}
}

func (f *tableFile) Sync() error     { return errors.Join(f.flushBuffer(), f.File.Sync()) }
func (f *tableFile) SyncData() error { return errors.Join(f.flushBuffer(), f.File.SyncData()) }

func (f *tableFile) Close() error {
	defer f.releaseBuffer()
	return errors.Join(f.flushBuffer(), f.File.Close())
}

// SyncTo only starts writeback, and is never a full sync because of the buffer.
func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	if !f.isDirect {
		_, err = f.File.SyncTo(length)
	}
	return false, err
}

func setDirectIO(descriptor uintptr, isEnabled bool) error {
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	if flags &^= unix.O_DIRECT; isEnabled {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}
