package sstable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

// Output writes a new file in pieces of transferSize, each of which goes to the disk at once.
type Output struct {
	handle       vfs.File
	task         *background.Task
	buffer       *[transferSize]byte
	bufferedSize int
	writtenSize  int64
	isDirect     bool
}

// CreateOutput bypasses the page cache unless isCached is set or the file system refuses. In a virtual machine,
// allocating the cache's pages can cost a third of a checkpoint. The caller must call Close.
func CreateOutput(fileSystem vfs.FS, path string, isCached bool, task *background.Task) (*Output, error) {
	o := &Output{task: task}
	err := task.RunBlocking(func() (err error) {
		o.handle, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !isCached {
		o.isDirect = setDirectIO(o.handle, true) == nil
	}
	o.buffer = transferBuffers.Get().(*[transferSize]byte)
	return o, nil
}

// Write implements io.Writer.
func (o *Output) Write(data []byte) (size int, err error) {
	for size < len(data) && err == nil {
		copiedSize := copy(o.buffer[o.bufferedSize:], data[size:])
		size += copiedSize
		o.bufferedSize += copiedSize
		if o.bufferedSize == transferSize {
			err = o.task.RunBlocking(o.flushBuffer)
		}
	}
	return size, err
}

func (o *Output) flushBuffer() error {
	_, err := o.handle.Write(o.buffer[:])
	o.writtenSize += transferSize
	o.bufferedSize = 0
	if err == nil && !o.isDirect {
		_, err = o.handle.SyncTo(o.writtenSize) // It only starts the writeback.
	}
	return err
}

// Sync makes the contents durable. No write may follow.
func (o *Output) Sync() error {
	return o.task.RunBlocking(func() error {
		rest := o.buffer[:o.bufferedSize]
		if o.isDirect {
			alignedSize := len(rest) &^ (directAlignment - 1)
			_, err := o.handle.Write(rest[:alignedSize])
			if err := errors.Join(err, setDirectIO(o.handle, false)); err != nil {
				return err
			}
			rest = rest[alignedSize:]
		}
		if _, err := o.handle.Write(rest); err != nil {
			return err
		}
		return o.handle.SyncData()
	})
}

// Close drops what Sync has not written.
func (o *Output) Close() error {
	transferBuffers.Put(o.buffer)
	o.buffer = nil
	return o.handle.Close()
}
