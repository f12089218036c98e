package memtable

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// capacityPerBucket is less than the bytes that a checkout writes, so a chain has about one row.
const capacityPerBucket = 256

// hashChains links each row to the previous one in its bucket. A link is a row's number plus one, and never changes.
type hashChains struct {
	heads    []chainHead
	previous []uint32
	outgrown []func()
}

type chainHead struct {
	link uint32
	// tags has one bit for each hash in the chain, which saves nearly all walks for absent hashes.
	tags uint32
}

func getTag(hash uint64) uint32 { return 1 << (hash % 32) }

func (c *hashChains) getHead(hash uint64) *chainHead {
	return &c.heads[hash*0x9e3779b97f4a7c15>>32*uint64(len(c.heads))>>32]
}

func (c *hashChains) reset() {
	if len(c.previous) > 0 {
		clear(c.heads)
	}
	c.previous, c.outgrown = c.previous[:0], nil
}

func (v *View) getHash(number int) uint64 {
	if len(v.entries) > 0 {
		return v.entries[number].Hash
	}
	return sstable.HashKey(v.getKey(uint32(number)))
}

// linkRows links up to maxCatchUpCount more rows. The caller holds the mutex.
func (v *View) linkRows() {
	c, capacity := &v.table.chains, v.table.capacity
	if c.heads == nil {
		c.heads = offheap.AllocateTable[chainHead](max(capacity/capacityPerBucket, 4096))
	}
	end := min(v.CountRows(), len(c.previous)+maxCatchUpCount)
	if end > cap(c.previous) {
		c.previous = growSlice(c.previous, capacity/EntrySize+maxCatchUpCount, &c.outgrown)
	}
	for number := len(c.previous); number < end; number++ {
		hash := v.getHash(number)
		head := c.getHead(hash)
		c.previous = append(c.previous, head.link)
		*head = chainHead{uint32(number) + 1, head.tags | getTag(hash)}
	}
}

// findChain returns the link to the view's latest row that may have hash, or 0, and the links that follow it.
func (v *View) findChain(hash uint64) (link uint32, previous []uint32) {
	t := v.table
	if v.CountRows() == 0 {
		return 0, nil
	}
	for len(previous) < v.CountRows() {
		t.mutex.Lock()
		if len(t.chains.previous) < v.CountRows() {
			v.linkRows()
		}
		if head := t.chains.getHead(hash); head.tags&getTag(hash) != 0 {
			link = head.link
		}
		previous = t.chains.previous
		t.mutex.Unlock()
	}
	for int(link) > v.CountRows() {
		link = previous[link-1]
	}
	return link, previous
}

// PrefetchHash announces a lookup of hash.
func (t *Table) PrefetchHash(hash uint64) {
	if t.CountRows() > 0 && t.mutex.TryLock() {
		if t.chains.heads != nil {
			cpucache.PrefetchValue(t.chains.getHead(hash))
		}
		t.mutex.Unlock()
	}
}

// ContainsHash reports whether an index table has a key with hash.
func (v *View) ContainsHash(hash uint64) bool {
	link, previous := v.findChain(hash)
	for link != 0 && v.entries[link-1].Hash != hash {
		link = previous[link-1]
	}
	return link != 0
}

func (v *View) getByHash(key []byte) (value []byte, isFound bool) {
	for link, previous := v.findChain(sstable.HashKey(key)); link != 0; link = previous[link-1] {
		if rowKey, value := v.getRowAt(v.offsets[link-1]); bytes.Equal(rowKey, key) {
			return value, true
		}
	}
	return nil, false
}
