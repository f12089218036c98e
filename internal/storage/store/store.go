package store

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Store is the production state.Store. A read merges the active buffer, the frozen buffer and Pebble, in that order.
// The row cache precedes them, since it is a write-back cache.
type Store struct {
	directory    *Directory
	path         string
	onCheckpoint func()

	// databaseMutex guards changes of database against the snapshot goroutines. database is nil after close.
	databaseMutex sync.RWMutex
	database      *database
	generation    uint64
	retirements   sync.WaitGroup
	transferCount atomic.Uint64
	// monitoredDatabase is database for metrics, which must not wait for databaseMutex while the disk is full.
	monitoredDatabase atomic.Pointer[database]

	checkpoint state.Checkpoint
	// frozen is empty unless save is set.
	active, frozen           *writeBuffer
	activeSize, bufferJitter int
	save                     *pendingSave
	rows                     *rowCache
	loader                   rowLoader
	recentWrites             recentWrites
	cursors                  [tableCount]cursor
	// key is the current call's table number and key.
	key []byte
	// value is the result of a GetRow that missed the cache.
	value []byte
}

var _ state.Store = (*Store)(nil)

func (s *Store) closeCursors() {
	for i := range s.cursors {
		s.cursors[i].close()
	}
	for i := range s.loader.readers {
		s.loader.readers[i].cursor.close()
	}
}

// startRead returns the Pebble key for key. It copies first, because key can refer to a buffer that is released here.
func (s *Store) startRead(table state.Table, key []byte) []byte {
	s.key = append(append(s.key[:0], byte(table)), key...)
	s.active[table].wasRead = true
	s.finishSaveIfDone()
	return s.key
}

// Put implements state.Store.
func (s *Store) Put(table state.Table, key, value []byte) {
	if table == checkpointTable || isIndexTable(table) && len(key) < state.HashSize {
		panic(fmt.Sprintf("storage: invalid key %x for table %d", key, table))
	}
	if table == state.Rows {
		s.PutRow(key, new(state.NewRowHint(key)), value)
	} else {
		s.appendToBuffer(table, key, value)
		s.activeSize += recordHeaderSize + len(key) + len(value)
	}
}

func (s *Store) appendToBuffer(table state.Table, key, value []byte) {
	buffer := &s.active[table]
	if buffer.data == nil {
		// Untouched capacity costs no memory, and copying a full arena would stop the replica for tens of milliseconds.
		buffer.data = allocateSlice[byte](2 * s.directory.budget.bufferSize)[:0]
		buffer.offsets = allocateSlice[uint32](s.directory.budget.bufferSize / 16)[:0]
	}
	buffer.offsets = append(growSlice(buffer.offsets, 1), uint32(len(buffer.data)))
	buffer.data.appendRecord(key, value)
}

// Get implements state.Store.
func (s *Store) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	if table == state.Rows {
		return s.GetRow(key, new(state.NewRowHint(key)))
	}
	pebbleKey := s.startRead(table, key)
	for _, buffer := range [...]*writeBuffer{s.active, s.frozen} {
		if value, isFound := buffer[table].getSorted(pebbleKey[1:]); isFound {
			return value, true
		}
	}
	return s.cursors[table].get(pebbleKey)
}

// Scan implements state.Store.
func (s *Store) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	pebbleKey := s.startRead(table, start)
	if table == state.Rows {
		s.rows.flushDirtyRows()
	}
	active, frozen, stored := &s.active[table], &s.frozen[table], &s.cursors[table]
	stored.seek(pebbleKey, false)
	mergeSources([2]bufferRange{
		{active.data, active.seekSorted(pebbleKey[1:])}, {frozen.data, frozen.seekSorted(pebbleKey[1:])},
	}, stored, visit)
}

// ScanHash implements state.Store.
func (s *Store) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	pebbleKey := s.startRead(table, start)
	start = pebbleKey[1:]
	active, frozen, stored := &s.active[table], &s.frozen[table], &s.cursors[table]
	stored.isValid = false
	if s.database.filters[table].current.Load().mayContain(getIndexHash(start)) {
		stored.seek(pebbleKey, true)
	}
	mergeSources([2]bufferRange{
		{active.data, active.seekHash(start)}, {frozen.data, frozen.seekHash(start)},
	}, stored, func(key, _ []byte) bool { return visit(key) })
}

// PrefetchHash implements state.Store.
func (s *Store) PrefetchHash(table state.Table, hash uint64) {
	s.active[table].hashed.prefetchSlot(mixIndexHash(hash))
	s.frozen[table].hashed.prefetchSlot(mixIndexHash(hash))
	s.database.filters[table].current.Load().prefetchHash(hash)
}

// MayContainHash implements state.Store.
func (s *Store) MayContainHash(table state.Table, hash uint64) (isFound bool) {
	var start [state.HashSize]byte
	binary.BigEndian.PutUint64(start[:], hash)
	s.ScanHash(table, start[:], func([]byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// StartRead implements state.Store.
func (s *Store) StartRead(read func(state.Reader), done func(isComplete bool)) {
	read(s)
	done(true)
}

// Preload implements state.Store.
func (*Store) Preload(func(state.Reader)) {}

// IsLoading implements state.Store.
func (*Store) IsLoading() bool { return false }

// Poll implements state.Store.
func (s *Store) Poll() { s.finishSaveIfDone() }
