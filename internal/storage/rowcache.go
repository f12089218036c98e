package storage

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/state"
)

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
	scratch       []byte
	// isComplete means that the cache started with every row.
	isComplete bool
}

// hasAllRows reports whether a miss proves that the row does not exist.
func (c *rowCache) hasAllRows() bool { return c.isComplete && c.evictionCount == 0 }

// cachedRow is a row's value in the cache, after the location of its last write in the active buffer.
type cachedRow []byte

const locationSize = 8

func (r cachedRow) getValue() []byte { return r[locationSize:] }

// getLocation returns the generation of the buffer, or 0 if the row was not written, and the record's offset in it.
func (r cachedRow) getLocation() (generation, offset uint32) {
	return binary.LittleEndian.Uint32(r), binary.LittleEndian.Uint32(r[4:])
}

func (r cachedRow) setLocation(generation, offset uint32) {
	binary.LittleEndian.PutUint64(r, uint64(offset)<<32|uint64(generation))
}

// find returns nil if the row is not cached.
func (c *rowCache) find(hash uint64, key []byte) cachedRow {
	shard := &c.shards[hash%rowShardCount]
	if slot := *shard.index.findKey(hash, shard.data, key); slot != 0 {
		return shard.data.getValue(slot.getValue())
	}
	return nil
}

// prefetch loads the slots of hashes, and then the records that they point to, as arena.prefetch does.
//
//go:noinline
func (c *rowCache) prefetch(hashes []uint64) (sum byte) {
	var slots [prefetchCount]hashSlot
	for i, hash := range hashes {
		if index := c.shards[hash%rowShardCount].index.slots; len(index) > 0 {
			slots[i] = index[hash>>32&uint64(len(index)-1)]
		}
	}
	for i, hash := range hashes {
		shard := &c.shards[hash%rowShardCount]
		if slots[i] != 0 && uint64(slots[i])>>32 != hash>>32 {
			slots[i] = *shard.index.findSlot(hash, func(uint32) bool { return true })
		}
	}
	for i, hash := range hashes {
		if data, offset := c.shards[hash%rowShardCount].data, int(slots[i].getValue()); slots[i] != 0 {
			sum += data[offset] + data[min(offset+63, len(data)-1)]
		}
	}
	return sum
}

// put stores a value that has no location.
func (c *rowCache) put(hash uint64, key, value []byte) cachedRow {
	c.scratch = append(append(c.scratch[:0], make([]byte, locationSize)...), value...)
	if cached := c.find(hash, key); len(cached) == len(c.scratch) {
		copy(cached, c.scratch)
		return cached
	}
	for c.size > c.maxSize {
		c.dropShard(&c.shards[c.evictionCount%rowShardCount])
		c.evictionCount++
	}
	shard := &c.shards[hash%rowShardCount]
	c.size -= shard.getSize()
	shard.index.reserveSlots(1)
	slot := shard.index.findKey(hash, shard.data, key)
	offset := shard.data.appendRecord(key, c.scratch)
	shard.index.setSlot(slot, hash, offset)
	c.size += shard.getSize()
	return shard.data.getValue(offset)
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
			preloaded.put(hashKey(key), key, cachedRow(data.getValue(offset)).getValue())
		}
	}
	s.rows.free()
	s.rows = preloaded
}
