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

// putRow overwrites a recent row in the active buffer, so a checkpoint sorts each hot row once.
func (s *Store) putRow(key, value []byte) {
	if s.recentRows == nil {
		s.recentRows = make(recentRows, recentRowCount)
	}
	hash, data := hashKey(key), &s.active[state.Rows].data
	slot := s.recentRows.getSlot(hash)
	if slot.hasHash(hash) && bytes.Equal(data.getKey(slot.getValue()), key) {
		copy(data.getValue(slot.getValue()), value)
	} else {
		*slot = newHashSlot(hash, s.appendToBuffer(state.Rows, key, value))
	}
	s.rows.put(hash, data.getKey(slot.getValue()), data.getValue(slot.getValue()))
}

// PrefetchRows implements state.Store.
func (s *Store) PrefetchRows(readKeys, writtenKeys [][]byte) {
	s.hashes = s.hashes[:0]
	for _, keys := range [...][][]byte{readKeys, writtenKeys} {
		for _, key := range keys {
			hash := hashKey(key)
			s.rows.prefetchSlot(hash)
			s.hashes = append(s.hashes, hash)
		}
	}
	var writtenHashes []uint64
	if s.recentRows != nil {
		writtenHashes = s.hashes[len(readKeys):]
	}
	for _, hash := range writtenHashes {
		cpucache.PrefetchValue(s.recentRows.getSlot(hash))
	}
	for _, hash := range s.hashes {
		s.rows.prefetchRecord(hash)
	}
	for _, hash := range writtenHashes {
		if slot := s.recentRows.getSlot(hash); slot.hasHash(hash) {
			s.active[state.Rows].data.prefetchRecord(slot.getValue())
		}
	}
}

func (s *Store) getRow(key []byte) (value []byte, isFound bool) {
	hash := hashKey(key)
	if value, isFound = s.rows.find(hash, key); isFound || s.rows.hasAllRows() {
		return value, isFound
	}
	pebbleKey := s.startRead(state.Rows, key)
	key = pebbleKey[1:]
	// Until it evicts, the cache holds every buffered row.
	if s.rows.evictionCount > 0 {
		if value, isFound = s.active[state.Rows].getHashed(hash, key); !isFound {
			value, isFound = s.frozen[state.Rows].getHashed(hash, key)
		}
	}
	if !isFound {
		value, isFound = s.cursors[state.Rows].get(pebbleKey)
	}
	if isFound {
		s.rows.put(hash, key, value)
	}
	s.adoptPreloadedRows()
	return value, isFound
}

// preloadRows fills a cache by one scan, which costs a small fraction of a lookup per row.
func (d *database) preloadRows(maxSize int) {
	cache := &rowCache{maxSize: maxSize}
	var err error
	cache.isComplete, err = d.scanRange(getTableBounds(state.Rows), func(key, value []byte) bool {
		cache.put(hashKey(key[1:]), key[1:], value)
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
		s.rows.visitRows(&s.rows.shards[i], func(_ int, key, value []byte) { preloaded.put(hashKey(key), key, value) })
	}
	s.rows.free()
	s.rows = preloaded
}
