package wal

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// memoryBlockSize is small so that simulated logs stay small and short frames can tear.
const memoryBlockSize = 64

// ErrCrashed is returned by a MemoryFileSystem from the write selected by CrashDuringWrite until Crash is called.
var ErrCrashed = errors.New("simulated crash during a write")

// MemoryFileSystem is a deterministic FileSystem with fault injection. It is not safe for concurrent use.
type MemoryFileSystem struct {
	files map[string]*memoryContents
	// durableFiles is the directory as of the last SyncDirectory.
	durableFiles map[string]*memoryContents
	writeError   error
	// crashCountdown is the number of writes up to and including the one that crashes, or 0.
	crashCountdown int
	isCrashed      bool
}

type memoryContents struct {
	data []byte
	// unsyncedBlocks maps the offset of each block written since the last Sync to its durable contents.
	unsyncedBlocks map[int][memoryBlockSize]byte
}

type memoryFile struct {
	fileSystem *MemoryFileSystem
	contents   *memoryContents
}

// NewMemoryFileSystem returns an empty directory.
func NewMemoryFileSystem() *MemoryFileSystem {
	return &MemoryFileSystem{files: map[string]*memoryContents{}}
}

// Clone returns an independent copy of the files, including unsynced writes, without the injected faults.
func (m *MemoryFileSystem) Clone() *MemoryFileSystem {
	copies := map[*memoryContents]*memoryContents{}
	cloneDirectory := func(files map[string]*memoryContents) map[string]*memoryContents {
		result := make(map[string]*memoryContents, len(files))
		for name, contents := range files {
			if copies[contents] == nil {
				copies[contents] = &memoryContents{slices.Clone(contents.data), maps.Clone(contents.unsyncedBlocks)}
			}
			result[name] = copies[contents]
		}
		return result
	}
	return &MemoryFileSystem{files: cloneDirectory(m.files), durableFiles: cloneDirectory(m.durableFiles)}
}

// Crash simulates a power loss. It reverts unsynced creations and removals, and keeps none, all or a random subset of
// each file's unsynced blocks. It cancels CrashDuringWrite. Open files must not be used afterwards.
func (m *MemoryFileSystem) Crash(random *rand.Rand) {
	m.crashCountdown, m.isCrashed = 0, false
	m.files = map[string]*memoryContents{}
	maps.Copy(m.files, m.durableFiles)
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		contents := m.files[name]
		if len(contents.unsyncedBlocks) == 0 {
			continue
		}
		lossPercent := 50 * random.IntN(3)
		for _, offset := range slices.Sorted(maps.Keys(contents.unsyncedBlocks)) {
			if random.IntN(100) < lossPercent {
				block := contents.unsyncedBlocks[offset]
				copy(contents.data[offset:], block[:])
			}
		}
		clear(contents.unsyncedBlocks)
	}
}

// CorruptByte durably changes one random byte of a random file. It returns false if that file is empty or none exists.
func (m *MemoryFileSystem) CorruptByte(random *rand.Rand) bool {
	names := slices.Sorted(maps.Keys(m.files))
	if len(names) == 0 {
		return false
	}
	data := m.files[names[random.IntN(len(names))]].data
	if len(data) == 0 {
		return false
	}
	data[random.IntN(len(data))] ^= byte(1 + random.IntN(255))
	return true
}

// SetWriteError makes every write store only the first half of its data and return err. A nil err ends the fault.
func (m *MemoryFileSystem) SetWriteError(err error) { m.writeError = err }

// CrashDuringWrite lets skipCount writes succeed. The next one stores its data unsynced and returns ErrCrashed.
func (m *MemoryFileSystem) CrashDuringWrite(skipCount int) { m.crashCountdown = skipCount + 1 }

func (m *MemoryFileSystem) checkCrashed() error {
	if m.isCrashed {
		return ErrCrashed
	}
	return nil
}

// ListFiles implements FileSystem.
func (m *MemoryFileSystem) ListFiles() ([]string, error) {
	return slices.Sorted(maps.Keys(m.files)), m.checkCrashed()
}

// ReadFile implements FileSystem.
func (m *MemoryFileSystem) ReadFile(name string, maxSize int) ([]byte, error) {
	contents := m.files[name]
	if contents == nil {
		return nil, &fs.PathError{Op: "read", Path: name, Err: fs.ErrNotExist}
	}
	return slices.Clone(contents.data[:min(maxSize, len(contents.data))]), m.checkCrashed()
}

// ReadUncached implements FileSystem.
func (m *MemoryFileSystem) ReadUncached(name string, buffer []byte, offset int) (int, error) {
	data, err := m.ReadFile(name, offset+len(buffer))
	return copy(buffer, data[min(offset, len(data)):]), err
}

// OpenFile implements FileSystem.
func (m *MemoryFileSystem) OpenFile(name string, _ bool) (File, error) {
	if m.isCrashed {
		return nil, ErrCrashed
	}
	if m.files[name] == nil {
		m.files[name] = &memoryContents{unsyncedBlocks: map[int][memoryBlockSize]byte{}}
	}
	return memoryFile{m, m.files[name]}, nil
}

// RemoveFile implements FileSystem.
func (m *MemoryFileSystem) RemoveFile(name string) error {
	if m.isCrashed {
		return ErrCrashed
	}
	if m.files[name] == nil {
		return &fs.PathError{Op: "remove", Path: name, Err: fs.ErrNotExist}
	}
	delete(m.files, name)
	return nil
}

// SyncDirectory implements FileSystem.
func (m *MemoryFileSystem) SyncDirectory() error {
	if !m.isCrashed {
		m.durableFiles = maps.Clone(m.files)
	}
	return m.checkCrashed()
}

// GetBlockSize implements FileSystem.
func (*MemoryFileSystem) GetBlockSize() int { return memoryBlockSize }

func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	m := f.fileSystem
	if m.isCrashed {
		return 0, ErrCrashed
	}
	err := m.writeError
	if err != nil {
		data = data[:len(data)/2]
	} else if m.crashCountdown > 0 {
		m.crashCountdown--
		m.isCrashed = m.crashCountdown == 0
		err = m.checkCrashed()
	}
	f.contents.write(data, int(offset))
	return len(data), err
}

func (f memoryFile) Sync() error {
	if !f.fileSystem.isCrashed {
		clear(f.contents.unsyncedBlocks)
	}
	return f.fileSystem.checkCrashed()
}

func (memoryFile) Close() error { return nil }

func (c *memoryContents) write(data []byte, offset int) {
	end := offset + len(data)
	if end > len(c.data) {
		c.data = append(c.data, make([]byte, end-len(c.data))...)
	}
	for start := offset &^ (memoryBlockSize - 1); start < end; start += memoryBlockSize {
		if _, isSaved := c.unsyncedBlocks[start]; !isSaved {
			var block [memoryBlockSize]byte
			copy(block[:], c.data[start:])
			c.unsyncedBlocks[start] = block
		}
	}
	copy(c.data[offset:], data)
}
