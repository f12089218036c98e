package sstable

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

// Mode is how a Cursor reads.
type Mode uint8

const (
	// Blocking reads one block at a time through the page cache.
	Blocking Mode = iota
	// Cached is Blocking, but fails with ErrWouldBlock instead of waiting for the disk.
	Cached
	// Sequential reads far ahead, and adds nothing to the page cache.
	Sequential
	// uncached is Sequential, but reads the disk even if the page cache has the data.
	uncached
)

const (
	// transferSize is the size of sequential reads and writes. A sync of the log waits behind at most a few.
	transferSize    = 512 << 10
	directAlignment = 4 << 10
)

var transferBuffers = sync.Pool{New: func() any {
	memory := make([]byte, transferSize+directAlignment)
	return (*[transferSize]byte)(memory[-uintptr(unsafe.Pointer(&memory[0]))%directAlignment:])
}}

// input reads parts of files into a buffer that the next read reuses. A sequential input serves only one file.
type input struct {
	mode   Mode
	task   *background.Task
	buffer []byte

	// window is the part of transferBuffer that has the file's bytes from windowOffset.
	transferBuffer *[transferSize]byte
	window         []byte
	windowOffset   int64
	// windowEnd, unless it is 0, is the offset beyond which the next window is not needed.
	windowEnd int64
}

func (in *input) read(f *File, offset int64, size int) ([]byte, error) {
	if in.mode >= Sequential && !f.isSalvaged {
		if !in.isInWindow(offset, size) {
			// Other modes try the smaller read below, which may avoid a bad sector or find it in the page cache.
			if err := in.moveWindow(f, offset); in.mode == uncached && errors.Is(err, unix.EIO) {
				return nil, err
			}
		}
		if in.isInWindow(offset, size) {
			return in.window[offset-in.windowOffset:][:size], nil
		}
	}
	in.buffer = slices.Grow(in.buffer[:0], size)[:size]
	if in.mode == Cached {
		readSize, isSupported := 0, true // Opening the file could wait for the disk.
		f.handle.useIfOpen(func(file vfs.File) { readSize, isSupported = readCached(file.Fd(), in.buffer, offset) })
		if readSize == size {
			return in.buffer, nil
		}
		if isSupported {
			return nil, ErrWouldBlock
		}
	}
	return in.buffer, in.task.RunBlocking(func() error {
		if readSize, err := f.handle.readAt(in.buffer, offset); readSize < size {
			return err
		}
		return nil
	})
}

func (in *input) isInWindow(offset int64, size int) bool {
	return offset >= in.windowOffset && offset+int64(size) <= in.windowOffset+int64(len(in.window))
}

func (in *input) moveWindow(f *File, offset int64) error {
	if in.transferBuffer == nil {
		in.transferBuffer = transferBuffers.Get().(*[transferSize]byte)
	}
	in.windowOffset = offset &^ (directAlignment - 1)
	return in.task.RunBlocking(func() error {
		read, isWindowCached, windowSize := f.handle.readAt, false, int(min(transferSize, f.Size-in.windowOffset))
		if in.windowEnd > 0 {
			windowSize = min(windowSize, int(in.windowEnd-in.windowOffset))
		}
		if in.mode == Sequential {
			f.handle.useIfOpen(func(file vfs.File) { isWindowCached = isCached(file.Fd(), in.windowOffset, windowSize) })
		}
		if !isWindowCached {
			if direct := openDirect(f); direct != nil {
				defer closeReadFile(direct) // A paced task would keep one descriptor per input for minutes.
				read = func(buffer []byte, offset int64) (int, error) { return readDirect(direct, buffer, offset, windowSize) }
			}
		}
		size, err := read(in.transferBuffer[:(windowSize+directAlignment-1)&^(directAlignment-1)], in.windowOffset)
		in.window = in.transferBuffer[:size]
		return err
	})
}

// readDirect reads at least minSize bytes into buffer. ReadAt continues a short read at an unaligned offset, which direct
// I/O refuses with EINVAL, so readDirect continues at the preceding boundary. EINVAL without any data means that the
// file system needs another alignment.
func readDirect(file io.ReaderAt, buffer []byte, offset int64, minSize int) (int, error) {
	for start := 0; ; {
		size, err := file.ReadAt(buffer[start:], offset+int64(start))
		end := start + size
		switch {
		case end >= minSize:
			return end, nil
		case end == 0 || !errors.Is(err, unix.EINVAL):
			return end, err
		case size < directAlignment:
			return end, fmt.Errorf("direct reads end at offset %d, expected %d: %w", offset+int64(end), offset+int64(minSize), unix.EIO)
		}
		start = end &^ (directAlignment - 1)
	}
}

func (in *input) close() {
	if in.transferBuffer != nil {
		transferBuffers.Put(in.transferBuffer)
	}
	*in = input{}
}

// openDirect returns nil if the file is gone or its file system has no direct I/O.
func openDirect(f *File) vfs.File {
	handle, err := f.handle.cache.fileSystem.Open(f.handle.path)
	if err != nil {
		return nil
	}
	if setDirectIO(handle, true) != nil {
		closeReadFile(handle)
		return nil
	}
	return handle
}

func setDirectIO(handle vfs.File, isEnabled bool) error {
	flags, err := unix.FcntlInt(handle.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	flags &^= unix.O_DIRECT
	if isEnabled {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(handle.Fd(), unix.F_SETFL, flags)
	return err
}

// isCached reports whether the page cache has a range. It is false on kernels before 6.5.
func isCached(descriptor uintptr, offset int64, size int) bool {
	var statistics unix.Cachestat_t
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(size)}, &statistics, 0)
	return err == nil && int(statistics.Cache)*unix.Getpagesize() >= size
}

// readCached reads from the page cache. It never waits, so it need not notify the scheduler.
func readCached(descriptor uintptr, buffer []byte, offset int64) (size int, isSupported bool) {
	if descriptor == vfs.InvalidFd {
		return 0, false
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	result, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return int(result), errno != unix.EOPNOTSUPP && errno != unix.ENOSYS
}
