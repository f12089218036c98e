package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/state"
)

// A store's directory holds its database as generationPrefix plus a number. Any other entry is a leftover.
const generationPrefix = "db-"

// Store is the production state.Store. A read merges the active buffer, the frozen buffer and Pebble, in that order.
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

	checkpoint state.Checkpoint
	// frozen is empty unless save is set.
	active, frozen           *writeBuffer
	activeSize, bufferJitter int
	save                     *pendingSave
	rows                     *rowCache
	cursors                  [tableCount]cursor
	// key is the current call's table number and key.
	key        []byte
	recentRows recentRows
}

var _ state.Store = (*Store)(nil)

func (s *Store) getGenerationPath(generation uint64) string {
	return filepath.Join(s.path, generationPrefix+strconv.FormatUint(generation, 10))
}

func (s *Store) open() error {
	fileSystem := s.directory.fileSystem
	if err := createDirectory(fileSystem, s.path); err != nil {
		return err
	}
	names, err := fileSystem.List(s.path)
	if err != nil {
		return err
	}
	s.generation = 1
	for _, name := range names {
		if number, isGeneration := strings.CutPrefix(name, generationPrefix); isGeneration {
			generation, _ := strconv.ParseUint(number, 10, 63) // An invalid name is a leftover.
			s.generation = max(s.generation, generation)
		}
	}
	path := s.getGenerationPath(s.generation)
	// The rename that installed this generation must be durable before the previous one is removed.
	if err := createDirectory(fileSystem, path); err != nil {
		return err
	}
	for _, name := range names {
		if name != filepath.Base(path) {
			if err := fileSystem.RemoveAll(filepath.Join(s.path, name)); err != nil {
				return err
			}
		}
	}
	if _, err := fileSystem.Stat(filepath.Join(path, corruptFileName)); err == nil {
		return errors.New("an earlier run found corruption")
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.openGeneration()
}

// openGeneration makes s.generation the store's contents. The caller disposes of the previous contents.
func (s *Store) openGeneration() error {
	db, checkpoint, err := s.directory.openDatabase(s.getGenerationPath(s.generation), false)
	if err != nil {
		return err
	}
	rows := newRowCache(s.directory.budget.rowCacheSize)
	if rows.isComplete, err = db.isRangeEmpty(getTableBounds(state.Rows)); err == nil {
		err = db.initializeFilters()
	}
	if err != nil {
		return errors.Join(err, db.close())
	}
	db.isServing.Store(true)
	if !rows.isComplete {
		db.tasks.Go(func() { db.preloadRows(s.directory.budget.rowCacheSize) })
	}
	s.databaseMutex.Lock()
	s.database = db
	s.databaseMutex.Unlock()
	s.checkpoint, s.rows, s.save = checkpoint, rows, nil
	s.active, s.frozen, s.activeSize = new(writeBuffer), new(writeBuffer), 0
	clear(s.recentRows)
	s.drawBufferJitter()
	for table := range s.cursors {
		s.cursors[table] = cursor{database: db, table: state.Table(table)}
	}
	return nil
}

// detachContents returns a function that closes the current database and frees its buffers.
func (s *Store) detachContents() (closeContents func() error) {
	s.closeCursors()
	db, rows, active, frozen := s.database, s.rows, s.active, s.frozen
	s.rows, s.active, s.frozen = nil, nil, nil
	return func() error {
		err := db.close()
		rows.free()
		active.reset(false)
		frozen.reset(false)
		return err
	}
}

func (s *Store) close() error {
	closeContents := s.detachContents()
	s.database.isServing.Store(false)
	s.database.startClose() // A snapshot goroutine with the read lock can be waiting for a blocked manifest write.
	s.databaseMutex.Lock()
	s.database = nil
	s.databaseMutex.Unlock()
	s.retirements.Wait()
	return closeContents()
}

func (s *Store) closeCursors() {
	for i := range s.cursors {
		s.cursors[i].close()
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
	}
}

func (s *Store) appendToBuffer(table state.Table, key, value []byte) (offset uint32) {
	buffer := &s.active[table]
	if buffer.data == nil {
		// Untouched capacity costs no memory, and copying a full arena would stop the replica for tens of milliseconds.
		buffer.data = allocateSlice[byte](2 * s.directory.budget.bufferSize)[:0]
	}
	offset = buffer.data.appendRecord(key, value)
	buffer.recordCount++
	s.activeSize += len(buffer.data) - int(offset)
	return offset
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
	active.hashed.prefetchSlot(mixIndexHash(getIndexHash(start)))
	if s.database.filters[table].current.Load().mayContain(getIndexHash(start)) {
		stored.seek(pebbleKey, true)
	}
	mergeSources([2]bufferRange{
		{active.data, active.seekHash(start)}, {frozen.data, frozen.seekHash(start)},
	}, stored, func(key, _ []byte) bool { return visit(key) })
}
