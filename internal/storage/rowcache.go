package storage

import "heathmoor.example/checkoutdb/internal/state"

// rowShardCount bounds both the pause of one rehash and the share of the cache that one eviction drops.
const rowShardCount = 16

type rowShard struct {
	data  arena
	index hashTable
}

func (s *rowShard) getSize() int { return len(s.data) + 8*len(s.index.slots) }

// rowCache holds current values of the Rows table. When it is full it drops whole shards in rotation, so a hit needs no
// bookkeeping and a hot row costs one miss per rotation.
type rowCache struct {
	shards        [rowShardCount]rowShard
	size, maxSize int
	evictionCount int
	// isComplete means that the cache started with every row.
	isComplete bool
}

// hasAllRows reports whether a miss proves that the row does not exist.
func (c *rowCache) hasAllRows() bool { return c.isComplete && c.evictionCount == 0 }

func (c *rowCache) get(hash uint64, key []byte) (value []byte, isFound bool) {
	shard := &c.shards[hash%rowShardCount]
	if slot := *shard.index.findKey(hash, shard.data, key); slot != 0 {
		return shard.data.getValue(slot.getValue()), true
	}
	return nil, false
}

func (c *rowCache) put(hash uint64, key, value []byte) {
	if cached, isFound := c.get(hash, key); isFound && len(cached) == len(value) {
		copy(cached, value)
		return
	}
	for c.size > c.maxSize {
		c.dropShard(&c.shards[c.evictionCount%rowShardCount])
		c.evictionCount++
	}
	shard := &c.shards[hash%rowShardCount]
	c.size -= shard.getSize()
	shard.index.reserveSlots(1)
	shard.index.setSlot(shard.index.findKey(hash, shard.data, key), hash, shard.data.appendRecord(key, value))
	c.size += shard.getSize()
}

func (c *rowCache) dropShard(shard *rowShard) {
	c.size -= shard.getSize()
	freeSlice(shard.data)
	freeSlice(shard.index.slots)
	*shard = rowShard{}
}

func (c *rowCache) free() {
	if c != nil {
		for i := range c.shards {
			c.dropShard(&c.shards[i])
		}
	}
}

// preloadRows fills a cache by one scan, which costs a small fraction of a lookup per row.
func (d *database) preloadRows(maxSize int) {
	cache := &rowCache{maxSize: maxSize}
	var err error
	cache.isComplete, err = d.scanRange(getTableBounds(state.Rows), func(key, value []byte) bool {
		cache.put(hashKey(key[1:]), key[1:], value)
		return cache.size < maxSize/8*7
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
		data := s.rows.shards[i].data
		for offset := uint32(0); int(offset) < len(data); offset = data.getNextOffset(offset) {
			key := data.getKey(offset)
			preloaded.put(hashKey(key), key, data.getValue(offset))
		}
	}
	s.rows.free()
	s.rows = preloaded
}
