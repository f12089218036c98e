package storage

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/state"
)

const recentRowCount = 1 << 17

// recentRows locates the last record in the active buffer for each value of a few bits of the keys' hashes.
// It forgets a row on a collision, so it never grows, and the checkpoint's sort drops the duplicates that result.
type recentRows []hashSlot

func (r recentRows) getSlot(hash uint64) *hashSlot { return &r[hash>>8%recentRowCount] }

// PutRow implements state.Store. It overwrites a recent row in the active buffer, so a checkpoint sorts each hot row once.
func (s *Store) PutRow(key []byte, hint *state.RowHint, value []byte) {
	if s.recentRows == nil {
		s.recentRows = make(recentRows, recentRowCount)
	}
	data, slot := &s.active[state.Rows].data, s.recentRows.getSlot(hint.Hash)
	if slot.hasHash(hint.Hash) && bytes.Equal(data.getKey(slot.getValue()), key) {
		copy(data.getValue(slot.getValue()), value)
	} else {
		*slot = newHashSlot(hint.Hash, s.appendToBuffer(state.Rows, key, value))
	}
	s.rows.put(data.getKey(slot.getValue()), hint, data.getValue(slot.getValue()))
}

// PrefetchRows implements state.Store.
func (s *Store) PrefetchRows(read, written []state.RowHint) {
	if s.recentRows == nil {
		written = nil
	}
	for _, hint := range read {
		s.rows.prefetchSlot(hint.Hash)
	}
	for _, hint := range written {
		cpucache.PrefetchValue(s.recentRows.getSlot(hint.Hash))
		if s.rows.isLocated(&hint) {
			cpucache.PrefetchBytes(s.rows.getLocatedValue(&hint))
		}
	}
	for _, hint := range read {
		s.rows.prefetchRecord(hint.Hash)
	}
	for _, hint := range written {
		if slot := s.recentRows.getSlot(hint.Hash); slot.hasHash(hint.Hash) {
			s.active[state.Rows].data.prefetchRecord(slot.getValue())
		}
	}
}

// GetRow implements state.Store.
func (s *Store) GetRow(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	if value, isFound = s.rows.find(key, hint); isFound || s.rows.hasAllRows() {
		return value, isFound
	}
	pebbleKey := s.startRead(state.Rows, key)
	key = pebbleKey[1:]
	// Until it evicts, the cache holds every buffered row.
	if s.rows.evictionCount > 0 {
		if value, isFound = s.active[state.Rows].getHashed(hint.Hash, key); !isFound {
			value, isFound = s.frozen[state.Rows].getHashed(hint.Hash, key)
		}
	}
	if !isFound {
		value, isFound = s.cursors[state.Rows].get(pebbleKey)
	}
	if isFound {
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
	for i := range s.rows.shards {
		s.rows.visitRows(&s.rows.shards[i], func(_ int, key, value []byte) { preloaded.put(key, new(state.NewRowHint(key)), value) })
	}
	s.rows.free()
	s.rows = preloaded
}
