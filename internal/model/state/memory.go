package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

const defaultMemoryBufferSize = 1 << 20

type memoryRow struct{ key, value []byte }

// memoryTables holds each table's rows in key order. Keys and values are immutable, so copies share them.
type memoryTables [TableCount][]memoryRow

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

func (i *memoryImage) GetIndex() uint64    { return i.checkpoint.Index }
func (i *memoryImage) GetTerm() uint64     { return i.checkpoint.Term }
func (i *memoryImage) GetMetadata() []byte { return i.checkpoint.Metadata }
func (*memoryImage) Discard()              {}

// MemoryStore is a deterministic Store for simulators and unit tests. The caller decides when a checkpoint is durable.
type MemoryStore struct {
	// BufferSize is the number of unsaved key and value bytes at which NeedsCheckpoint becomes true.
	BufferSize int
	// ShouldDefer, if set, decides for each read or load whether it finishes only in the next Poll.
	ShouldDefer func() bool

	deferred         []func()
	isLoading        bool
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
	s.revertToCheckpoint()
}

// Crash reverts the store to its durable checkpoint.
func (s *MemoryStore) Crash() {
	s.revertToCheckpoint()
	s.deferred, s.isLoading = nil, false
}

func (s *MemoryStore) revertToCheckpoint() {
	s.tables, s.pending, s.unsavedSize = s.durable.tables.clone(), nil, 0
}

// Clone returns an independent copy, including the unsaved writes and the pending checkpoint.
func (s *MemoryStore) Clone() *MemoryStore {
	clone := *s
	clone.tables = s.tables.clone()
	clone.ShouldDefer, clone.deferred, clone.isLoading = nil, nil, false
	return &clone
}

// GetRow implements Store.
func (s *MemoryStore) GetRow(key []byte, _ *RowHint) (value []byte, isFound bool) {
	return s.Get(Rows, key)
}

// PutRow implements Store.
func (s *MemoryStore) PutRow(key []byte, _ *RowHint, value []byte) { s.Put(Rows, key, value) }

// DebitRow implements Store. It declines, so a type that embeds MemoryStore sees every write in PutRow.
func (*MemoryStore) DebitRow([]byte, *RowHint, int64) bool { return false }

// PrefetchRows implements Store.
func (*MemoryStore) PrefetchRows(_, _ []RowHint) {}

// PrefetchHash implements Store.
func (*MemoryStore) PrefetchHash(Table, uint64) {}

// MayContainHash implements Store. Like a filter, it is true for some absent hashes.
func (s *MemoryStore) MayContainHash(table Table, hash uint64) bool {
	prefix := binary.BigEndian.AppendUint64(nil, hash)
	index, _ := s.findRow(table, prefix)
	return hash%16 == 0 || index < len(s.tables[table]) && bytes.HasPrefix(s.tables[table][index].key, prefix)
}

// StartRead implements Store. It calls a deferred read twice, as a store does that abandons the first call.
func (s *MemoryStore) StartRead(read func(Reader), done func(isComplete bool)) {
	read(s)
	if s.ShouldDefer == nil || !s.ShouldDefer() {
		done(true)
		return
	}
	read(s)
	s.deferred = append(s.deferred, func() { done(true) })
}

// Preload implements Store.
func (s *MemoryStore) Preload(read func(Reader)) {
	read(s)
	s.LoadRows(nil)
}

// LoadRows implements Store.
func (s *MemoryStore) LoadRows([][]byte) {
	s.isLoading = s.isLoading || s.ShouldDefer != nil && s.ShouldDefer()
}

// IsLoading implements Store.
func (s *MemoryStore) IsLoading() bool { return s.isLoading }

// Poll implements Store.
func (s *MemoryStore) Poll() {
	deferred := s.deferred
	s.deferred, s.isLoading = nil, false
	for _, finish := range deferred {
		finish()
	}
}

// MayMissRows implements Store. It is true so that the simulator runs the callers of LoadRows.
func (*MemoryStore) MayMissRows() bool { return true }

// HasManyRows implements Store. It varies between checkpoints, so that the simulator runs both cases.
func (s *MemoryStore) HasManyRows() bool { return s.GetCheckpoint().Index%2 == 1 }

// CacheRow implements Store, by checking its precondition.
func (s *MemoryStore) CacheRow(key []byte, _ *RowHint, value []byte) {
	if stored, _ := s.Get(Rows, key); !bytes.Equal(stored, value) {
		panic(fmt.Sprintf("CacheRow got the value %x for row %q, which has %x", value, key, stored))
	}
}
