package state

import (
	"bytes"
	"slices"
)

const defaultMemoryBufferSize = 1 << 20

type memoryRow struct{ key, value []byte }

// memoryTables holds each table's rows in key order. Keys and values are immutable, so copies share them.
type memoryTables [Rows + 1][]memoryRow

func (t memoryTables) clone() memoryTables {
	for i := range t {
		t[i] = slices.Clone(t[i])
	}
	return t
}

// memoryImage is an immutable checkpoint with its rows. It is also MemoryStore's Snapshot.
type memoryImage struct {
	checkpoint Checkpoint
	tables     memoryTables
}

func (i *memoryImage) GetIndex() uint64 { return i.checkpoint.Index }
func (i *memoryImage) GetTerm() uint64  { return i.checkpoint.Term }
func (*memoryImage) Discard()           {}

// MemoryStore is a deterministic Store for simulators and unit tests. The caller decides when a checkpoint is durable.
type MemoryStore struct {
	// BufferSize is the number of unsaved key and value bytes at which NeedsCheckpoint becomes true.
	BufferSize int

	tables           memoryTables
	unsavedSize      int
	durable, pending *memoryImage
}

var _ Store = (*MemoryStore)(nil)

// NewMemoryStore returns an empty store with a BufferSize of 1 MiB.
func NewMemoryStore() *MemoryStore {
	return &MemoryStore{BufferSize: defaultMemoryBufferSize, durable: &memoryImage{}}
}

func (s *MemoryStore) findRow(table Table, key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.tables[table], key, func(row memoryRow, key []byte) int { return bytes.Compare(row.key, key) })
}

// Get implements Store.
func (s *MemoryStore) Get(table Table, key []byte) (value []byte, isFound bool) {
	if index, isFound := s.findRow(table, key); isFound {
		return s.tables[table][index].value, true
	}
	return nil, false
}

// Put implements Store.
func (s *MemoryStore) Put(table Table, key, value []byte) {
	data := slices.Clip(slices.Concat(key, value))
	row := memoryRow{data[:len(key):len(key)], data[len(key):]}
	s.unsavedSize += len(data)
	if index, isFound := s.findRow(table, key); isFound {
		s.tables[table][index] = row
	} else {
		s.tables[table] = slices.Insert(s.tables[table], index, row)
	}
}

// Scan implements Store.
func (s *MemoryStore) Scan(table Table, start []byte, visit func(key, value []byte) bool) {
	index, _ := s.findRow(table, start)
	for _, row := range s.tables[table][index:] {
		if !visit(row.key, row.value) {
			return
		}
	}
}

// ScanHash implements Store.
func (s *MemoryStore) ScanHash(table Table, start []byte, visit func(key []byte) bool) {
	hash := [HashSize]byte(start)
	s.Scan(table, start, func(key, _ []byte) bool { return bytes.HasPrefix(key, hash[:]) && visit(key) })
}

// NeedsCheckpoint implements Store.
func (s *MemoryStore) NeedsCheckpoint() bool { return s.unsavedSize >= s.BufferSize }

// IsSaving implements Store.
func (s *MemoryStore) IsSaving() bool { return s.pending != nil }

// SaveCheckpoint completes the pending checkpoint, if any, and makes checkpoint the pending one.
func (s *MemoryStore) SaveCheckpoint(checkpoint Checkpoint) {
	s.CompleteCheckpoint()
	checkpoint.Metadata = bytes.Clone(checkpoint.Metadata)
	s.pending, s.unsavedSize = &memoryImage{checkpoint, s.tables.clone()}, 0
}

// CompleteCheckpoint makes the pending checkpoint, if any, durable.
func (s *MemoryStore) CompleteCheckpoint() {
	if s.pending != nil {
		s.durable, s.pending = s.pending, nil
	}
}

// GetCheckpoint implements Store.
func (s *MemoryStore) GetCheckpoint() Checkpoint { return s.durable.checkpoint }

// CreateSnapshot returns the durable checkpoint. Any MemoryStore can install it, any number of times.
func (s *MemoryStore) CreateSnapshot() Snapshot { return s.durable }

// InstallSnapshot implements Store for a result of CreateSnapshot.
func (s *MemoryStore) InstallSnapshot(snapshot Snapshot) {
	s.durable = snapshot.(*memoryImage)
	s.Crash()
}

// Crash reverts the store to its durable checkpoint.
func (s *MemoryStore) Crash() { s.tables, s.pending, s.unsavedSize = s.durable.tables.clone(), nil, 0 }

// Clone returns an independent copy, including the unsaved writes and the pending checkpoint.
func (s *MemoryStore) Clone() *MemoryStore {
	clone := *s
	clone.tables = s.tables.clone()
	return &clone
}

// GetRow implements Store.
func (s *MemoryStore) GetRow(key []byte, _ *RowHint) (value []byte, isFound bool) {
	return s.Get(Rows, key)
}

// PutRow implements Store.
func (s *MemoryStore) PutRow(key []byte, _ *RowHint, value []byte) { s.Put(Rows, key, value) }

// PrefetchRows implements Store.
func (*MemoryStore) PrefetchRows(_, _ []RowHint) {}

// PrefetchHash implements Store.
func (*MemoryStore) PrefetchHash(Table, uint64) {}

// LoadRows implements Store.
func (*MemoryStore) LoadRows([][]byte) {}

// MayMissRows implements Store. It is true so that the simulator runs the callers of LoadRows.
func (*MemoryStore) MayMissRows() bool { return true }
