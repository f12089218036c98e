package storage

import "heathmoor.example/checkoutdb/internal/state"

// recentWrites has a few bits of the hashes of recently written rows. It forgets a row on a collision.
type recentWrites [1 << 13]uint16

// addHash reports whether hash was probably present.
func (r *recentWrites) addHash(hash uint64) (wasPresent bool) {
	slot, tag := &r[hash>>8%uint64(len(r))], uint16(hash>>48)
	wasPresent, *slot = *slot == tag, tag
	return wasPresent
}

// PutRow implements state.Store. A hot row reaches the active buffer later, so it is buffered and sorted once for many
// writes. Any other row does at once, which saves a second cache miss on it.
func (s *Store) PutRow(key []byte, hint *state.RowHint, value []byte) {
	s.rows.put(key, hint, value)
	switch {
	case s.rows.isDirty(hint):
		return
	case s.recentWrites.addHash(hint.Hash):
		s.rows.markDirty(hint)
	default:
		s.rows.writeBackRecord(s.rows.getLocatedRecord(hint))
	}
	s.activeSize += recordHeaderSize + len(key) + len(value)
}

// setRowCache makes the active buffer receive the dirty rows of cache. PutRow has counted their size.
func (s *Store) setRowCache(cache *rowCache) {
	s.rows = cache
	cache.writeBack = func(key, value []byte) { s.appendToBuffer(state.Rows, key, value) }
}

// PrefetchRows implements state.Store.
func (s *Store) PrefetchRows(read, written []state.RowHint) {
	for _, hint := range read {
		s.rows.prefetchSlot(hint.Hash)
	}
	for i := range written {
		if s.rows.isLocated(&written[i]) {
			s.rows.prefetchRecord(s.rows.getLocatedRecord(&written[i]))
		}
	}
	for _, hint := range read {
		s.rows.prefetchCandidate(hint.Hash)
	}
}

// GetRow implements state.Store.
func (s *Store) GetRow(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	if value, isFound = s.rows.find(key, hint); isFound || s.rows.hasAllRows() {
		return value, isFound
	}
	pebbleKey := s.startRead(state.Rows, key)
	key = pebbleKey[1:]
	// Until it evicts, the cache holds every buffered row. It writes its dirty rows back before it evicts.
	if s.rows.evictionCount > 0 {
		if value, isFound = s.active[state.Rows].getHashed(hint.Hash, key); !isFound {
			value, isFound = s.frozen[state.Rows].getHashed(hint.Hash, key)
		}
	}
	if !isFound {
		value, isFound = s.cursors[state.Rows].get(pebbleKey)
	}
	if isFound {
		// Writing dirty rows back can move the buffer that value refers to.
		s.value = append(s.value[:0], value...)
		value = s.value
		s.rows.put(key, hint, value)
	}
	s.adoptPreloadedRows()
	return value, isFound
}

// preloadRows fills a cache by one scan, which costs a small fraction of a lookup per row.
func (d *database) preloadRows(maxSize int) {
	cache := newRowCache(maxSize)
	var err error
	cache.isComplete, err = d.scanRange(getTableBounds(state.Rows), func(key, value []byte) bool {
		cache.put(key[1:], new(state.NewRowHint(key[1:])), value)
		return cache.size < maxSize
	})
	if err != nil {
		cache.free()
		d.logBackgroundError(err)
		return
	}
	d.preloadedRows.Store(cache)
}

// adoptPreloadedRows switches to the preloaded cache once it is ready. Its rows are at least as new as the opened
// database, and the current cache holds every row written since then, unless it has evicted.
func (s *Store) adoptPreloadedRows() {
	if s.database.preloadedRows.Load() == nil {
		return
	}
	preloaded := s.database.preloadedRows.Swap(nil)
	if s.rows.evictionCount > 0 {
		preloaded.free()
		return
	}
	s.rows.flushDirtyRows()
	for i := range s.rows.shards {
		s.rows.visitRows(&s.rows.shards[i], func(_ int, key, value []byte) { preloaded.put(key, new(state.NewRowHint(key)), value) })
	}
	s.rows.free()
	s.setRowCache(preloaded)
}
