package store

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// A preload helps only once it is complete, so it pauses while the replica reads rows for a backlog. A replica whose
	// misses cannot keep up with its log depends on the preload, which therefore pauses at most maxPreloadPauseCount times.
	preloadPause         = 50 * time.Millisecond
	maxPreloadPauseCount = 100
)

// preloadRows fills a cache by one scan, which costs a small fraction of a lookup per row.
func (d *database) preloadRows(maxSize int) {
	cache, pauseCount := newRowCache(maxSize), 0
	var err error
	cache.isComplete, err = d.scanRange(getTableBounds(state.Rows), func(key, value []byte) bool {
		for pauseCount < maxPreloadPauseCount && d.hasRowBacklog.Load() {
			d.hasRowBacklog.Store(false)
			d.sleep(preloadPause)
			pauseCount++
		}
		return cache.appendUnindexed(key[1:], value)
	})
	for i := 0; i < rowShardCount && err == nil; i++ {
		cache.indexShard(&cache.shards[i])
		err = d.closing.Err()
	}
	if err != nil {
		cache.free()
		d.logBackgroundError(err)
		return
	}
	d.preloadedRows.Store(cache)
}

// appendUnindexed adds a row with a new key, unless the cache is full. indexShard must follow before any other use.
// Inserting into the slots row by row would cost a CPU cache miss each, and repeated growth.
func (c *rowCache) appendUnindexed(key, value []byte) (isAdded bool) {
	shard := c.getShard(hashKey(key))
	if c.size >= c.maxSize || len(shard.records) >= rowOffsetMask {
		return false
	}
	c.checkRow(key, value)
	if shard.records == nil {
		shard.records = allocateSlice[byte](2 * c.maxSize / rowShardCount)[:0] // Untouched capacity costs no memory.
	}
	record := c.encodeRecord(key, value)
	shard.records = append(growSlice(shard.records, len(record)), record...)
	c.size += len(record) + 4*(countPreloadedSlots(shard.rowCount+1)-countPreloadedSlots(shard.rowCount))
	shard.rowCount++
	return true
}

// countPreloadedSlots gives a load factor of at most 3/4.
func countPreloadedSlots(rowCount int) int { return (4*rowCount + 2) / 3 }

func (c *rowCache) indexShard(shard *rowShard) {
	c.rebuildSlots(shard, countPreloadedSlots(shard.rowCount))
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
	if s.setRowCache(preloaded); preloaded.hasAllRows() {
		s.loader.files.close()
	}
}
