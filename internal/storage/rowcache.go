package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/state"
)

const (
	// rowShardCount bounds both the pause of one rehash and the share of the cache that one eviction drops.
	rowShardCount = 128
	// A record is the size of the prefix that its key shares with rowCache.referenceKey, the size of the rest of the
	// key, that rest, and the value. The first byte also has rowDirtyFlag.
	rowHeaderSize   = 2
	maxRowValueSize = pageSize / 2
	rowDirtyFlag    = 0x80
	// At maxDirtyRowCount the oldest flushedRowCount are written back, so only a checkpoint pauses for all, for about 2 ms.
	maxDirtyRowCount = 1 << 14
	flushedRowCount  = 1 << 10
	// rowPrefetchSize covers the header and the end of a typical key.
	rowPrefetchSize = 12
)

// rowCache holds current values of the Rows table, at about 8 bytes more than a value and the distinct end of its key.
// When it is full it drops whole shards in rotation, so a hit needs no bookkeeping and a hot row costs one miss per rotation.
type rowCache struct {
	shards        [rowShardCount]rowShard
	pool          pagePool
	size, maxSize int
	evictionCount int
	// referenceKey and valueSize are those of the first row. Identifiers tend to share a prefix.
	referenceKey []byte
	valueSize    int
	// isComplete means that the cache started with every row.
	isComplete bool
	// epoch changes whenever records are dropped. A state.RowHint's Location is an epoch above the offset of a record.
	epoch uint64
	// dirtyRows has a shard's index above a record's offset, for each row that writeBack has yet to receive.
	dirtyRows []uint32
	writeBack func(key, value []byte)
	// Scratch space.
	newRecord, dirtyKey []byte
}

// lastEpoch keeps the epochs of all caches distinct, since one cache can replace another.
var lastEpoch atomic.Uint64

func newRowCache(maxSize int) *rowCache { return &rowCache{maxSize: maxSize, epoch: lastEpoch.Add(1)} }

func (c *rowCache) isLocated(hint *state.RowHint) bool {
	return hint.Location>>rowOffsetBits == c.epoch
}

func (c *rowCache) setLocation(hint *state.RowHint, offset uint) {
	hint.Location = c.epoch<<rowOffsetBits | uint64(offset)
}

func (c *rowCache) getLocatedRecord(hint *state.RowHint) []byte {
	return c.getShard(hint.Hash).getRecord(uint(hint.Location & rowOffsetMask))
}

// hasAllRows reports whether a miss proves that the row does not exist.
func (c *rowCache) hasAllRows() bool { return c.isComplete && c.evictionCount == 0 }

func (c *rowCache) getShard(hash uint64) *rowShard { return &c.shards[hash%rowShardCount] }

// splitRecord decodes the record at the start of records.
func (c *rowCache) splitRecord(records []byte) (keyPrefix, keySuffix, value []byte) {
	keyEnd := rowHeaderSize + int(records[1])
	return c.referenceKey[:records[0]&^rowDirtyFlag], records[rowHeaderSize:keyEnd], records[keyEnd : keyEnd+c.valueSize : keyEnd+c.valueSize]
}

func (c *rowCache) visitRows(shard *rowShard, visit func(offset uint, key, value []byte)) {
	key := make([]byte, 0, math.MaxUint8)
	for start := uint(0); start < shard.recordsEnd; start += pageSize {
		for offset := start; shard.getRecord(offset)[0] != endOfPage; {
			prefix, suffix, value := c.splitRecord(shard.getRecord(offset))
			visit(offset, append(append(key, prefix...), suffix...), value)
			offset += uint(rowHeaderSize + len(suffix) + len(value))
		}
	}
}

func (c *rowCache) find(key []byte, hint *state.RowHint) (value []byte, isFound bool) {
	if c.isLocated(hint) {
		_, _, value = c.splitRecord(c.getLocatedRecord(hint))
		return value, true
	}
	hash, shard := hint.Hash, c.getShard(hint.Hash)
	if shard.rowCount == 0 {
		return nil, false
	}
	for slot, i := shard.findCandidate(hash, shard.getFirstIndex(hash)); slot != 0; slot, i = shard.findCandidate(hash, i+1) {
		prefix, suffix, value := c.splitRecord(shard.getRecord(getRowOffset(slot)))
		if bytes.HasPrefix(key, prefix) && bytes.Equal(key[len(prefix):], suffix) {
			c.setLocation(hint, getRowOffset(slot))
			return value, true
		}
	}
	return nil, false
}

func (c *rowCache) prefetchSlot(hash uint64) {
	if shard := c.getShard(hash); shard.rowCount > 0 {
		cpucache.PrefetchValue(shard.getSlot(shard.getFirstIndex(hash)))
	}
}

func (c *rowCache) prefetchCandidate(hash uint64) {
	if shard := c.getShard(hash); shard.rowCount > 0 {
		if slot, _ := shard.findCandidate(hash, shard.getFirstIndex(hash)); slot != 0 {
			c.prefetchRecord(shard.getRecord(getRowOffset(slot)))
		}
	}
}

func (c *rowCache) prefetchRecord(records []byte) {
	cpucache.PrefetchBytes(records[:min(len(records), rowPrefetchSize+c.valueSize)])
}

// put copies key and value, and locates hint.
func (c *rowCache) put(key []byte, hint *state.RowHint, value []byte) {
	if c.referenceKey == nil {
		c.referenceKey, c.valueSize = append([]byte{}, key...), len(value)
	}
	if len(key) > math.MaxUint8 || len(value) != c.valueSize || len(value) > maxRowValueSize {
		panic(fmt.Sprintf("storage: row %q has a value of %d bytes; expected %d and at most %d, and a key of at most %d", key, len(value), c.valueSize, maxRowValueSize, math.MaxUint8))
	}
	if cached, isFound := c.find(key, hint); isFound {
		copy(cached, value)
		return
	}
	// key and value can refer to memory that the following steps free.
	prefixSize := min(codec.CountCommonBytes(key, c.referenceKey), endOfPage-1)
	c.newRecord = append(append(append(c.newRecord[:0], byte(prefixSize), byte(len(key)-prefixSize)), key[prefixSize:]...), value...)
	shard := c.getShard(hint.Hash)
	for c.size > c.maxSize || shard.isFull() {
		c.flushDirtyRows()
		c.dropShard(&c.shards[c.evictionCount%rowShardCount])
		c.evictionCount, c.epoch = c.evictionCount+1, lastEpoch.Add(1)
	}
	c.size -= shard.getSize()
	if shard.rowCount++; 6*shard.rowCount > 5*shard.slotCount {
		shard.enlargeSlots(&c.pool)
		c.visitRows(shard, func(offset uint, key, _ []byte) { shard.addSlot(hashKey(key), offset) })
	}
	offset := shard.appendRecord(&c.pool, c.newRecord)
	shard.addSlot(hint.Hash, offset)
	c.setLocation(hint, offset)
	c.size += shard.getSize()
}

// markDirty requires a located hint. It reports whether the row was clean.
func (c *rowCache) markDirty(hint *state.RowHint) bool {
	record := c.getLocatedRecord(hint)
	if record[0]&rowDirtyFlag != 0 {
		return false
	}
	record[0] |= rowDirtyFlag
	c.dirtyRows = append(c.dirtyRows, uint32(hint.Hash%rowShardCount<<rowOffsetBits|hint.Location&rowOffsetMask))
	if len(c.dirtyRows) == maxDirtyRowCount {
		c.flushOldestRows(flushedRowCount)
	}
	return true
}

func (c *rowCache) flushDirtyRows() { c.flushOldestRows(len(c.dirtyRows)) }

func (c *rowCache) flushOldestRows(count int) {
	getRecord := func(i int) []byte {
		return c.shards[c.dirtyRows[i]>>rowOffsetBits].getRecord(uint(c.dirtyRows[i] & rowOffsetMask))
	}
	for i := range count {
		c.prefetchRecord(getRecord(min(i+prefetchCount/4, count-1)))
		record := getRecord(i)
		record[0] &^= rowDirtyFlag
		prefix, suffix, value := c.splitRecord(record)
		c.dirtyKey = append(append(c.dirtyKey[:0], prefix...), suffix...)
		c.writeBack(c.dirtyKey, value)
	}
	c.dirtyRows = slices.Delete(c.dirtyRows, 0, count)
}

func (c *rowCache) dropShard(shard *rowShard) {
	c.size -= shard.getSize()
	c.pool.releasePages(shard.recordPages)
	c.pool.releasePages(shard.slotPages)
	*shard = rowShard{}
}

func (c *rowCache) free() {
	if c != nil {
		c.pool.free()
		*c = rowCache{}
	}
}
