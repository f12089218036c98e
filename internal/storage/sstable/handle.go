package sstable

import (
	"container/list"
	"errors"
	"io/fs"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxMappingCount is half of the kernel's default vm.max_map_count.
const maxMappingCount = 32_000

// HandleCache bounds the descriptors that a node's sstables keep between reads.
type HandleCache struct {
	fileSystem   vfs.FS
	capacity     int
	mappingCount atomic.Int64

	// mutex guards open, which has each handle whose file is not nil, and the handles' elements.
	mutex sync.Mutex
	open  list.List
}

// NewHandleCache returns a cache of at most capacity descriptors.
func NewHandleCache(fileSystem vfs.FS, capacity int) *HandleCache {
	return &HandleCache{fileSystem: fileSystem, capacity: capacity}
}

// handle opens one sstable on demand.
type handle struct {
	cache          *HandleCache
	path           string
	size           int64
	element        *list.Element
	isRecentlyUsed atomic.Bool

	// mutex guards file and mapping. Writers only try it, so no read waits for another one's disk.
	mutex sync.RWMutex
	file  vfs.File
	// mapping keeps the contents of an evicted file readable after a deletion, as a descriptor would. Only then is it read.
	mapping []byte
}

// useIfOpen calls operation only if the cache has the file.
func (h *handle) useIfOpen(operation func(vfs.File)) (isOpen bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.file == nil {
		return false
	}
	h.isRecentlyUsed.Store(true)
	operation(h.file)
	return true
}

// useFile opens the file if needed, and calls operation.
func (h *handle) useFile(operation func(vfs.File)) error {
	if h.useIfOpen(operation) {
		return nil
	}
	file, err := h.cache.openFile(h.path)
	if err != nil {
		return err
	}
	operation(file)
	closeReadFile(h.cache.addFile(h, file))
	return nil
}

// readAt is ReadAt, except that its error matters only if size is short.
func (h *handle) readAt(buffer []byte, offset int64) (size int, err error) {
	switch openError := h.useFile(func(file vfs.File) { size, err = file.ReadAt(buffer, offset) }); {
	case errors.Is(openError, fs.ErrNotExist):
		return h.readMapping(buffer, offset), openError
	case openError != nil:
		return 0, openError
	}
	return size, err
}

// readMapping returns 0 if a page is unreadable.
func (h *handle) readMapping(buffer []byte, offset int64) (size int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	return copy(buffer, h.mapping[min(offset, int64(len(h.mapping))):])
}

// prefetch is only advice, so it ignores errors.
func (h *handle) prefetch(offset, size int64) {
	_ = h.useFile(func(file vfs.File) { _ = file.Prefetch(offset, size) })
}

// close must follow the last read.
func (h *handle) close() (err error) {
	h.cache.mutex.Lock()
	file, mapping := h.file, h.mapping
	if file != nil {
		h.cache.open.Remove(h.element)
	}
	h.file, h.mapping = nil, nil
	h.cache.mutex.Unlock()
	if mapping != nil {
		h.cache.mappingCount.Add(-1)
		err = unix.Munmap(mapping)
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	return err
}

// openFile gives up cached descriptors while the process has none left.
func (c *HandleCache) openFile(path string) (vfs.File, error) {
	for {
		// The kernel's own readahead can be megabytes, which a cached read would allocate in an event loop, and for which
		// a write to the log would wait.
		file, err := c.fileSystem.Open(path, vfs.RandomReadsOption)
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) {
			return file, err
		}
		c.mutex.Lock()
		evicted := c.evictFile()
		c.mutex.Unlock()
		if evicted == nil {
			return nil, err
		}
		closeReadFile(evicted)
	}
}

// addFile offers file as that of h. It returns the file that the caller must close, or nil.
func (c *HandleCache) addFile(h *handle, file vfs.File) (unneeded vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if h.file != nil || !h.mutex.TryLock() {
		return file
	}
	defer h.mutex.Unlock()
	if c.open.Len() >= c.capacity {
		if unneeded = c.evictFile(); unneeded == nil {
			return file
		}
	}
	h.file, h.element = file, c.open.PushBack(h)
	return unneeded
}

// evictFile removes an idle file by the clock algorithm, or returns nil. The caller holds c.mutex, and closes the file.
func (c *HandleCache) evictFile() vfs.File {
	for range 2 * c.open.Len() {
		h := c.open.Front().Value.(*handle)
		if h.isRecentlyUsed.Swap(false) || !h.mutex.TryLock() {
			c.open.MoveToBack(h.element)
			continue
		}
		file := h.file
		if h.mapping == nil && c.mappingCount.Load() < maxMappingCount {
			// Without a mapping, a deleted file is repaired from the other members.
			if h.mapping, _ = unix.Mmap(int(file.Fd()), 0, int(h.size), unix.PROT_READ, unix.MAP_SHARED); h.mapping != nil {
				c.mappingCount.Add(1)
			}
		}
		h.file = nil
		c.open.Remove(h.element)
		h.mutex.Unlock()
		return file
	}
	return nil
}

// closeReadFile accepts nil. A file that was only read loses nothing if closing it fails.
func closeReadFile(file vfs.File) {
	if file != nil {
		_ = file.Close()
	}
}
