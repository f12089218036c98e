// Package rowcache is the write-back cache of a store's accounts or SKUs.
package rowcache

import (
	"fmt"
	"math"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

const (
	// rowShardCount bounds both the pause of one rehash and the share of the cache that one eviction drops.
	rowShardCount = 128
	// A slot has 8 bits of the hash above a record's offset plus one. It is zero when empty.
	rowOffsetBits = 24
	rowOffsetMask = 1<<rowOffsetBits - 1
	// A record is the size of the prefix that its key shares with Cache.referenceKey, the sizes of the rest of the key
	// and of the value, that rest, and the value. The first byte also has the flags.
	rowHeaderSize = 3
	maxPrefixSize = 0x3f
	// rowReplacedFlag marks a record whose row has a later one, with a value of another size.
	rowReplacedFlag = 0x40
	rowDirtyFlag    = 0x80
	// paddingMarker starts the rest of a chunk in which the next record did not fit.
	paddingMarker = rowReplacedFlag | rowDirtyFlag
	// candidateFlag, in the epoch of a Location, marks a record whose key has not been compared.
	candidateFlag = 1 << (63 - rowOffsetBits)
)

// rowShard is a hash table with linear probing, at a load factor between 0.55 and 0.83.
type rowShard struct {
	records, slots                   offheap.ChunkedArray
	recordsSize, slotCount, rowCount int
}

func (s *rowShard) getSize() int { return s.recordsSize + 4*s.slotCount }

func (s *rowShard) getFirstIndex(hash uint64) int {
	return int(hash >> 32 * uint64(s.slotCount) >> 32)
}

func getRowTag(hash uint64) uint32 { return uint32(hash) &^ rowOffsetMask }

// findCandidate returns the first slot from the index start on that is empty or has the tag of hash. offset is -1 if it is empty.
func (s *rowShard) findCandidate(hash uint64, start int) (index, offset int) {
	for i := start; ; i++ {
		if i == s.slotCount {
			i = 0
		}
		if slot := *s.slots.GetUint32(i); slot == 0 || slot&^rowOffsetMask == getRowTag(hash) {
			return i, int(slot&rowOffsetMask) - 1
		}
	}
}

func (s *rowShard) addSlot(hash uint64, offset int) {
	i, other := s.findCandidate(hash, s.getFirstIndex(hash))
	for other >= 0 {
		i, other = s.findCandidate(hash, i+1)
	}
	*s.slots.GetUint32(i) = getRowTag(hash) | uint32(offset+1)
}

func (s *rowShard) appendRecord(record []byte) (offset int) {
	if rest := -s.recordsSize & (offheap.ChunkSize - 1); rest > 0 && rest < len(record) {
		*s.records.GetAddress(s.recordsSize) = paddingMarker
		s.recordsSize += rest
	}
	offset = s.recordsSize
	s.recordsSize += len(record)
	s.records.Grow(s.recordsSize)
	copy(s.records.GetBytes(offset), record)
	return offset
}

// Cache holds current values of the Rows table, at about 9 bytes more than a value and the distinct end of its key.
// When it is full it drops whole shards in rotation, so a hit needs no bookkeeping and a hot row costs one miss per rotation.
type Cache struct {
	shards        [rowShardCount]rowShard
	size, maxSize int
	evictionCount int
	// referenceKey is that of the first row. Identifiers tend to share a prefix.
	referenceKey []byte
	// prefetchSize is the size of the latest record.
	prefetchSize uintptr
	// isComplete means that the cache started with every row.
	isComplete bool
	// epoch changes whenever records are dropped or replaced. A state.RowHint's Location is an epoch above the offset of a record.
	epoch uint64
	// dirtyRows has a shard's index above a record's offset, for each row that writeBack has yet to receive.
	dirtyRows    []uint32
	writeBack    func(key, value []byte)
	recentWrites recentWrites
	// Scratch space.
	newRecord, dirtyKey []byte
}

// lastEpoch keeps the epochs of all caches distinct, since one cache can replace another.
var lastEpoch atomic.Uint64

// New returns a cache of maxSize bytes. isComplete means that no row exists yet. writeBack receives the written rows.
func New(maxSize int, isComplete bool, writeBack func(key, value []byte)) *Cache {
	return &Cache{maxSize: maxSize, isComplete: isComplete, writeBack: writeBack, epoch: lastEpoch.Add(1)}
}

func (c *Cache) isLocated(hint *state.RowHint) bool {
	return hint.Location>>rowOffsetBits == c.epoch
}

func (c *Cache) setLocation(hint *state.RowHint, offset int) {
	hint.Location = c.epoch<<rowOffsetBits | uint64(offset)
}

// getLocatedRecord returns the rest of a chunk, from the record on.
func (c *Cache) getLocatedRecord(hint *state.RowHint) []byte {
	return c.getShard(hint.Hash).records.GetBytes(int(hint.Location & rowOffsetMask))
}

// HasAllRows reports whether a miss proves that the row does not exist.
func (c *Cache) HasAllRows() bool { return c.isComplete && c.evictionCount == 0 }

// HasAllWrittenRows reports whether a miss proves that the row was not passed to Write.
func (c *Cache) HasAllWrittenRows() bool { return c.evictionCount == 0 }

func (c *Cache) getShard(hash uint64) *rowShard { return &c.shards[hash%rowShardCount] }

// getValue and splitRecord decode the record at the start of records.
func getValue(records []byte) []byte {
	start := rowHeaderSize + int(records[1])
	end := start + int(records[2])
	return records[start:end:end]
}

func (c *Cache) splitRecord(records []byte) (keyPrefix, keySuffix, value []byte) {
	return c.referenceKey[:records[0]&maxPrefixSize], records[rowHeaderSize:][:records[1]], getValue(records)
}

// Find returns a value that is valid until the next call of Add or Write, and locates hint.
func (c *Cache) Find(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	if c.isLocated(hint) {
		return getValue(c.getLocatedRecord(hint)), true
	}
	hash, shard := hint.Hash, c.getShard(hint.Hash)
	if hint.Location>>rowOffsetBits == c.epoch|candidateFlag {
		if value, isFound := c.matchRecord(shard, int(hint.Location&rowOffsetMask), key, hint); isFound {
			return value, true
		}
	}
	if shard.rowCount == 0 {
		return nil, false
	}
	for i, offset := shard.findCandidate(hash, shard.getFirstIndex(hash)); offset >= 0; i, offset = shard.findCandidate(hash, i+1) {
		if value, isFound := c.matchRecord(shard, offset, key, hint); isFound {
			return value, true
		}
	}
	return nil, false
}

// matchRecord is Find, limited to the record at offset.
func (c *Cache) matchRecord(shard *rowShard, offset int, key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	record := shard.records.GetBytes(offset)
	prefixSize, keyEnd := int(record[0]&maxPrefixSize), rowHeaderSize+int(record[1])
	if len(key) < prefixSize || string(key[prefixSize:]) != string(record[rowHeaderSize:keyEnd]) ||
		string(key[:prefixSize]) != string(c.referenceKey[:prefixSize]) || record[0]&rowReplacedFlag != 0 {
		return nil, false
	}
	c.setLocation(hint, offset)
	return getValue(record), true
}

// PrefetchRows announces calls of Find and Write. Find is faster with the hints in read than with copies from before.
func (c *Cache) PrefetchRows(read, written []state.RowHint) {
	// The first pass starts the misses on the shards' own tables, for which the second would otherwise wait.
	for _, hint := range read {
		shard := c.getShard(hint.Hash)
		shard.slots.PrefetchChunkList()
		shard.records.PrefetchChunkList()
		cpucache.PrefetchValue(c.recentWrites.getSlot(hint.Hash))
	}
	for _, hint := range read {
		c.prefetchSlot(hint.Hash)
	}
	for i := range written {
		cpucache.PrefetchValue(c.recentWrites.getSlot(written[i].Hash))
		if c.isLocated(&written[i]) {
			c.prefetchRecord(c.getShard(written[i].Hash), int(written[i].Location&rowOffsetMask))
		}
	}
	for i := range read {
		c.prefetchCandidate(&read[i])
	}
}

func (c *Cache) prefetchSlot(hash uint64) {
	if shard := c.getShard(hash); shard.rowCount > 0 {
		cpucache.PrefetchValue(shard.slots.GetUint32(shard.getFirstIndex(hash)))
	}
}

func (c *Cache) prefetchCandidate(hint *state.RowHint) {
	if shard := c.getShard(hint.Hash); shard.rowCount > 0 {
		if _, offset := shard.findCandidate(hint.Hash, shard.getFirstIndex(hint.Hash)); offset >= 0 {
			c.prefetchRecord(shard, offset)
			hint.Location = (c.epoch|candidateFlag)<<rowOffsetBits | uint64(offset)
		}
	}
}

func (c *Cache) prefetchRecord(shard *rowShard, offset int) {
	cpucache.PrefetchFrom(shard.records.GetAddress(offset), c.prefetchSize)
}

// encodeRecord returns a slice that is valid until its next call.
func (c *Cache) encodeRecord(key, value []byte) []byte {
	if len(key) > math.MaxUint8 || len(value) > math.MaxUint8 {
		panic(fmt.Sprintf("rowcache: row %q has a value of %d bytes; expected at most %d for each", key, len(value), math.MaxUint8))
	}
	if c.referenceKey == nil {
		c.referenceKey = append([]byte{}, key...)
	}
	prefixSize := min(codec.CountCommonBytes(key, c.referenceKey), maxPrefixSize)
	c.newRecord = append(append(append(c.newRecord[:0], byte(prefixSize), byte(len(key)-prefixSize), byte(len(value))), key[prefixSize:]...), value...)
	c.prefetchSize = uintptr(len(c.newRecord))
	return c.newRecord
}

// Add caches a row that is already stored, and locates hint.
func (c *Cache) Add(key []byte, hint *state.RowHint, value []byte) {
	cached, isFound := c.Find(key, hint)
	if isFound && len(cached) == len(value) {
		copy(cached, value)
		return
	}
	// key and value can refer to memory that the following steps free.
	record := c.encodeRecord(key, value)
	shard := c.getShard(hint.Hash)
	if isFound {
		c.removeRecord(hint)
	}
	for c.size > c.maxSize || shard.recordsSize >= rowOffsetMask-offheap.ChunkSize {
		c.evictShard()
	}
	c.size -= shard.getSize()
	shard.rowCount++
	if 6*shard.rowCount > 5*shard.slotCount {
		c.rebuildSlots(shard, max(shard.slotCount*3/2, 4))
	}
	offset := shard.appendRecord(record)
	shard.addSlot(hint.Hash, offset)
	c.setLocation(hint, offset)
	c.size += shard.getSize()
}

// removeRecord requires a located hint. The record and its slot remain until the shard is dropped or its slots are
// rebuilt, but match no key.
func (c *Cache) removeRecord(hint *state.RowHint) {
	if c.isDirty(hint) {
		c.FlushDirtyRows()
	}
	c.getLocatedRecord(hint)[0] |= rowReplacedFlag
	c.epoch = lastEpoch.Add(1)
}

func (c *Cache) evictShard() {
	c.FlushDirtyRows()
	c.dropShard(&c.shards[c.evictionCount%rowShardCount])
	c.evictionCount, c.epoch = c.evictionCount+1, lastEpoch.Add(1)
}

// GetSize returns the bytes that the cached rows take.
func (c *Cache) GetSize() int { return c.size }

// SetMaxSize evicts the rows beyond maxSize bytes, which invalidates the results of Find.
func (c *Cache) SetMaxSize(maxSize int) {
	for c.maxSize = maxSize; c.size > maxSize; {
		c.evictShard()
	}
}

func (c *Cache) rebuildSlots(shard *rowShard, slotCount int) {
	shard.slotCount = slotCount
	shard.slots.Grow(4 * slotCount)
	for offset := 0; offset < 4*slotCount; offset += offheap.ChunkSize {
		clear(shard.slots.GetBytes(offset)[:min(4*slotCount-offset, offheap.ChunkSize)])
	}
	key := make([]byte, 0, math.MaxUint8)
	for offset := 0; offset < shard.recordsSize; {
		record := shard.records.GetBytes(offset)
		if record[0] == paddingMarker {
			offset += len(record)
			continue
		}
		prefix, suffix, value := c.splitRecord(record)
		if record[0]&rowReplacedFlag == 0 {
			shard.addSlot(state.NewRowHint(append(append(key, prefix...), suffix...)).Hash, offset)
		}
		offset += rowHeaderSize + len(suffix) + len(value)
	}
}

func (c *Cache) dropShard(shard *rowShard) {
	c.size -= shard.getSize()
	shard.records.Free()
	shard.slots.Free()
	*shard = rowShard{}
}

// Free releases the cache's memory, including the dirty rows.
func (c *Cache) Free() {
	for i := range c.shards {
		c.dropShard(&c.shards[i])
	}
}
