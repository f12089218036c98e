package store

import (
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
	"heathmoor.example/checkoutdb/internal/storage/rowcache"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// Store is the production state.Store. A read tries the row cache, the active buffer, the frozen buffer and the files.
// Any goroutine may call the methods that are not part of state.Store.
type Store struct {
	*tree
	checkpoint state.Checkpoint
	// frozen is the buffer that a checkpoint is saving, or nil.
	active, frozen *writeBuffer
	// permanentBuffers keep their memory until close.
	permanentBuffers [2]*writeBuffer
	// checkpointSize is the size of active at which NeedsCheckpoint is true.
	checkpointSize int
	rows           *rowcache.Cache
	// rowCacheGrowth is the argument of ResizeRowCache, until Poll takes it.
	rowCacheGrowth    atomic.Pointer[int]
	isRowCacheReduced atomic.Bool
	// reader has the version that the store's goroutine uses, which follows tree.current in Poll.
	reader       reader
	inlineReader *inlineReader
	wasRead      [state.TableCount]bool
	// isReadFallible is true during a method of state.FallibleReader.
	isReadFallible bool

	// writtenSpans has the entries that wrote to each table since the last checkpoint started.
	writtenSpans    [state.TableCount]logSpan
	getAppliedIndex atomic.Pointer[func() uint64]

	unsaved    unsavedChanges
	laterRows  laterRows
	rowSources atomic.Pointer[RowSources]

	isSaving bool
	// saveError is set only when the store closes, or in BuildStore.
	saveError error
	// isSaveUrgent ends the pacing of the current checkpoint, and isNextSaveUrgent that of the next one.
	isSaveUrgent, isNextSaveUrgent atomic.Bool
	// activeSize and activeEntryCount describe active at the last call of NeedsCheckpoint.
	activeSize, activeEntryCount atomic.Int64
	sorterMutex                  sync.Mutex
	sorter                       memtable.Sorter

	// loadCount counts the running loads. blockedLoads need damaged data, and are repeated on the next version.
	loadCount    int
	blockedLoads []blockedLoad
	// hasBlockedLoads and isReadBlocked tell other goroutines that the replica waits for a repair.
	hasBlockedLoads, isReadBlocked atomic.Bool

	completionsMutex sync.Mutex
	completions      []func()
}

var _ state.Store = (*Store)(nil)

func newStore(t *tree) *Store {
	s := &Store{tree: t, permanentBuffers: [2]*writeBuffer{t.newBuffer(), t.newBuffer()}}
	s.inlineReader = newInlineReader(s)
	s.resetContents()
	return s
}

// resetContents drops the unsaved writes and adopts the current version.
func (s *Store) resetContents() {
	if s.rows != nil {
		s.releaseContents()
	}
	v := s.mustAcquireCurrent()
	s.reader.version, s.checkpoint = v, v.checkpoint
	s.rows = rowcache.New(s.directory.budget.rowCacheSize, len(v.files[state.Rows]) == 0, func(key, value []byte) {
		s.active.size += s.active.tables[state.Rows].Put(key, value)
	})
	s.startBuffer(nil)
	clear(s.writtenSpans[:])
	s.laterRows = laterRows{}
}

func (s *Store) releaseContents() {
	s.rows.Free()
	s.releaseBuffer(s.active)
	s.releaseBuffer(s.frozen)
	s.reader.version.release()
	releaseFiles(s.unsaved.listFiles())
	s.unsaved = unsavedChanges{}
	s.hasUnsavedChanges.Store(false)
}

func (s *Store) mustAcquireCurrent() *version {
	v, err := s.acquireVersion(&s.current)
	if err != nil {
		panic(err)
	}
	return v
}

func (s *Store) close() {
	s.tree.close()
	s.releaseContents()
	for _, buffer := range s.permanentBuffers {
		buffer.arena.Free()
	}
	s.sorter.Free()
}

// runInBackground calls work on another goroutine, and then finish in Poll.
func (s *Store) runInBackground(work func() error, finish func(err error)) {
	s.startTask(func() {
		err := work()
		s.completionsMutex.Lock()
		s.completions = append(s.completions, func() { finish(err) })
		isFirst := len(s.completions) == 1
		s.completionsMutex.Unlock()
		if isFirst {
			s.onProgress()
		}
	})
}

// Poll implements state.Store.
func (s *Store) Poll() {
	s.completionsMutex.Lock()
	completions := s.completions
	s.completions = nil
	s.completionsMutex.Unlock()
	s.refreshVersion()
	s.applyRowCacheGrowth()
	for _, finish := range completions {
		finish()
	}
	s.repeatBlockedLoads()
}

// refreshVersion adopts the current version, unless that belongs to a snapshot that the store has yet to adopt.
// The result may have the frozen buffer's rows, which changes no read.
func (s *Store) refreshVersion() {
	v := s.mustAcquireCurrent()
	defer v.release()
	previous := s.reader.version
	switch {
	case v.snapshotCount != previous.snapshotCount || v == previous.getSaved():
		return
	case s.hasUnsavedChanges.Load():
		s.reader.version = s.addUnsavedFiles(v)
	default:
		s.reader.version = v.retain()
	}
	previous.release()
}

// Put implements state.Store.
func (s *Store) Put(table state.Table, key, value []byte) {
	if table == state.Rows {
		hint := state.NewRowHint(key)
		s.PutRow(key, &hint, value)
	} else {
		s.recordWrite(table)
		s.active.size += s.active.tables[table].Put(key, value)
	}
}

func ignoreWork(int) {}

func (s *Store) prepareReader(table state.Table, mode sstable.Mode) *reader {
	s.wasRead[table] = true
	s.reader.mode, s.reader.onWork = mode, ignoreWork
	return &s.reader
}

// waitForRepair returns when the files have changed since a read failed with damage. It may abandon a fallible read.
func (s *Store) waitForRepair() {
	s.isReadBlocked.Store(true)
	defer s.isReadBlocked.Store(false)
	for failed := s.reader.version; ; {
		changed := s.getChangeSignal()
		s.refreshVersion()
		if s.reader.version != failed {
			return
		}
		if s.isReadFallible && s.IsRepairFailing() {
			abandonOnError(errRepairFailing)
		}
		<-changed
	}
}

// Get implements state.Store.
func (s *Store) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	if table == state.Rows {
		hint := state.NewRowHint(key)
		return s.GetRow(key, &hint)
	}
	for {
		value, isFound, err := s.prepareReader(table, sstable.Blocking).get(table, key)
		if err == nil {
			return value, isFound
		}
		key = s.reader.key
		s.waitForRepair()
	}
}

// Scan implements state.Store.
func (s *Store) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	if table == state.Rows {
		s.rows.FlushDirtyRows()
	}
	s.scanWithRepair((*reader).scan, table, start, visit)
}

// ScanHash implements state.Store.
func (s *Store) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	s.scanWithRepair((*reader).scanHash, table, start, func(key, _ []byte) bool { return visit(key) })
}

type scanFunc func(r *reader, table state.Table, start []byte, visit func(key, value []byte) bool) error

func (s *Store) scanWithRepair(scan scanFunc, table state.Table, start []byte, visit func(key, value []byte) bool) {
	for {
		r := s.prepareReader(table, sstable.Blocking)
		r.rows.hasSkipped = false
		err := scan(r, table, start, visit)
		if err == nil {
			return
		}
		start = r.key
		if r.rows.hasSkipped {
			start = append(r.rows.skippedKey, 0)
		}
		s.waitForRepair()
	}
}

// MayContainHash implements state.Store.
func (s *Store) MayContainHash(table state.Table, hash uint64) bool {
	s.wasRead[table] = true
	if s.active.tables[table].ContainsHash(hash) || s.frozen != nil && s.frozen.tables[table].ContainsHash(hash) {
		return true
	}
	cursor := &s.reader.lookupCursors[table]
	cursor.SetMode(sstable.Cached)
	for _, f := range s.reader.version.files[table] {
		if mayContain, _ := cursor.MayContainHash(f.File, hash); mayContain { // An error also gives true.
			return true
		}
	}
	return false
}

// PrefetchHash implements state.Store.
func (s *Store) PrefetchHash(table state.Table, hash uint64) {
	s.prefetchBuffers(table, hash)
	for _, f := range s.reader.version.files[table] {
		f.PrefetchHash(hash)
	}
}

func (s *Store) prefetchBuffers(table state.Table, hash uint64) {
	s.active.tables[table].PrefetchHash(hash)
	if s.frozen != nil {
		s.frozen.tables[table].PrefetchHash(hash)
	}
}
