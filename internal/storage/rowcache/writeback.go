package rowcache

import "heathmoor.example/checkoutdb/internal/model/state"

const (
	// maxDirtyRowCount bounds the pause of FlushDirtyRows.
	maxDirtyRowCount = 1 << 14
	// prefetchCount is the number of records whose cache misses FlushDirtyRows overlaps.
	prefetchCount = 64
)

// recentWrites has a few bits of the hashes of recently written rows. It forgets a row on a collision.
type recentWrites [1 << 13]uint16

func (r *recentWrites) getSlot(hash uint64) *uint16 { return &r[hash>>8%uint64(len(r))] }

// addHash reports whether hash was probably present.
func (r *recentWrites) addHash(hash uint64) (wasPresent bool) {
	slot, tag := r.getSlot(hash), uint16(hash>>48)
	wasPresent, *slot = *slot == tag, tag
	return wasPresent
}

// Write changes or creates a row.
func (c *Cache) Write(key []byte, hint *state.RowHint, value []byte) {
	if cached, isFound := c.Find(key, hint); isFound && len(cached) == len(value) {
		copy(cached, value)
		c.ReportChange(key, hint)
	} else {
		c.Add(key, hint, value)
		c.writeBackRecord(c.getLocatedRecord(hint))
	}
}

// ReportChange follows a change of the value that Find has returned. A hot row is written back later, so it is buffered
// and sorted once for many writes. Any other row is at once, which saves a second cache miss on it.
func (c *Cache) ReportChange(key []byte, hint *state.RowHint) {
	switch record := c.getLocatedRecord(hint); {
	case record[0]&rowDirtyFlag != 0:
	case c.recentWrites.addHash(hint.Hash):
		c.markDirty(hint)
	default:
		c.writeBack(key, getValue(record))
	}
}

// isDirty and markDirty require a located hint.
func (c *Cache) isDirty(hint *state.RowHint) bool {
	return c.getLocatedRecord(hint)[0]&rowDirtyFlag != 0
}

func (c *Cache) markDirty(hint *state.RowHint) {
	c.getLocatedRecord(hint)[0] |= rowDirtyFlag
	c.dirtyRows = append(c.dirtyRows, uint32(hint.Hash%rowShardCount<<rowOffsetBits|hint.Location&rowOffsetMask))
	if len(c.dirtyRows) == maxDirtyRowCount {
		c.FlushDirtyRows()
	}
}

func (c *Cache) writeBackRecord(record []byte) {
	record[0] &^= rowDirtyFlag
	prefix, suffix, value := c.splitRecord(record)
	c.dirtyKey = append(append(c.dirtyKey[:0], prefix...), suffix...)
	c.writeBack(c.dirtyKey, value)
}

// FlushDirtyRows writes back all rows that have changed.
func (c *Cache) FlushDirtyRows() {
	for i, row := range c.dirtyRows {
		ahead := c.dirtyRows[min(i+prefetchCount, len(c.dirtyRows)-1)]
		c.prefetchRecord(&c.shards[ahead>>rowOffsetBits], int(ahead&rowOffsetMask))
		c.writeBackRecord(c.shards[row>>rowOffsetBits].records.GetBytes(int(row & rowOffsetMask)))
	}
	c.dirtyRows = c.dirtyRows[:0]
}
