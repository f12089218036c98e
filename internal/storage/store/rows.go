package store

import "heathmoor.example/checkoutdb/internal/model/state"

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
	if value, isFound = s.rows.find(key, hint); isFound || s.rows.hasAllRows() || s.loader.isAbsent(key, s.rows) {
		return value, isFound
	}
	key = s.startRead(state.Rows, key)[1:]
	if value, isFound = s.findBufferedRow(key, hint.Hash); !isFound {
		s.loader.files.listIfNeeded(s.database)
		value, isFound = s.loader.readers[0].getRow(&s.loader.files, key)
	}
	if isFound {
		// Writing dirty rows back can move the buffer that value refers to.
		s.value = append(s.value[:0], value...)
		value = s.value
		s.cacheRow(key, hint, value)
	}
	s.adoptPreloadedRows()
	return value, isFound
}

// findBufferedRow looks for a row that is not cached. Until it evicts, the cache holds every buffered row. It writes
// its dirty rows back before it evicts.
func (s *Store) findBufferedRow(key []byte, hash uint64) (value []byte, isFound bool) {
	if s.rows.evictionCount == 0 {
		return nil, false
	}
	if value, isFound = s.active[state.Rows].getHashed(hash, key); isFound {
		return value, true
	}
	return s.frozen[state.Rows].getHashed(hash, key)
}
