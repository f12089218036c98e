package sstable

import (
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
			err = o.flushBuffer(transferSize)
		}
	}
	return size, err
}

// flushBuffer writes the first size bytes, and empties the buffer.
func (o *Output) flushBuffer(size int) error {
	o.bufferedSize = 0
	return o.task.RunWrites(o.buffer[:size], func(part []byte) error {
		_, err := o.handle.Write(part)
		o.writtenSize += int64(len(part))
		// SyncTo waits for the earlier writeback, and starts the next.
		for i := 0; i < 2 && err == nil && !o.isDirect; i++ {
			_, err = o.handle.SyncTo(o.writtenSize)
		}
		return err
	})
}

// Sync makes the contents durable. No write may follow.
func (o *Output) Sync() error {
	alignedSize := o.bufferedSize &^ (directAlignment - 1)
	rest := o.buffer[alignedSize:o.bufferedSize]
	if alignedSize > 0 {
		if err := o.flushBuffer(alignedSize); err != nil {
			return err
		}
	}
	return o.task.RunBlocking(func() error {
		if o.isDirect {
			if err := setDirectIO(o.handle, false); err != nil {
				return err
			}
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
