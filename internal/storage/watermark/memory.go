package watermark

import (
	"bytes"
	"maps"
	"sync"
)

type memoryDirectory struct {
	mutex sync.Mutex
	files map[string][]byte
}

// NewMemoryStore returns the empty Store of a simulated machine.
func NewMemoryStore() *Store { return &Store{files: &memoryDirectory{files: map[string][]byte{}}} }

// Clone copies a result of NewMemoryStore.
func (s *Store) Clone() *Store {
	return &Store{files: &memoryDirectory{files: maps.Clone(s.files.(*memoryDirectory).files)}}
}

func (d *memoryDirectory) readFile(name string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files[name], nil
}

func (d *memoryDirectory) writeFile(name string, data []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[name] = bytes.Clone(data)
	return nil
}

func (d *memoryDirectory) removeFile(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.files, name)
	return nil
}

func (*memoryDirectory) close() error { return nil }
