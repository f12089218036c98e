package memtable

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// capacityPerBucket is less than the bytes that a checkout writes, so a chain has about one row.
const capacityPerBucket = 256

// countBuckets gives a mutable table fewer, because a lookup usually ends at one of its latest rows, or at the tags.
func countBuckets(capacity int, kind state.Kind) int {
	if kind == state.MutableKind {
		capacity /= 2
	}
	return max(capacity/capacityPerBucket, 4096)
}

// runLength hashes that differ only in their lowest byte have adjacent buckets.
const runLength = 256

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

func getTag(hash uint64) uint32 { return 1 << (hash / runLength % 32) }

func (c *hashChains) getHead(hash uint64) *chainHead {
	return &c.heads[hash/runLength*0x9e3779b97f4a7c15>>32*uint64(len(c.heads)-runLength)>>32+hash%runLength]
}

// hashKey gives the consecutive keys of records adjacent buckets, so that linking them misses no cache.
func (t *Table) hashKey(key []byte) uint64 {
	if last := len(key) - 1; t.kind == state.RecordKind && last >= 0 {
		return sstable.HashKey(key[:last])*runLength + uint64(key[last])
	}
	return sstable.HashKey(key)
}

func (c *hashChains) reset() {
	if len(c.previous) > 0 {
		clear(c.heads)
	}
	c.previous, c.outgrown = c.previous[:0], nil
}

func (v *View) getHash(number int) uint64 {
	if v.entryCount > 0 {
		return v.getEntry(uint32(number)).Hash
	}
	return v.table.hashKey(v.getKey(uint32(number)))
}

// linkRows links up to maxCatchUpCount more rows. The caller holds the mutex.
func (v *View) linkRows() {
	c, capacity := &v.table.chains, v.table.getCapacity()
	if c.heads == nil {
		c.heads = v.table.arena.takeHeads(countBuckets(capacity, v.table.kind))
	}
	end := min(v.CountRows(), len(c.previous)+maxCatchUpCount)
	if end > cap(c.previous) {
		c.previous = growSlice(c.previous, capacity/EntrySize+maxCatchUpCount, &c.outgrown)
	}
	for len(c.previous) < end {
		hashes := make([]uint64, 0, 2*prefetchDistance)
		for number := len(c.previous); number < end && len(hashes) < cap(hashes); number++ {
			hashes = append(hashes, v.getHash(number))
			cpucache.PrefetchValue(c.getHead(hashes[len(hashes)-1]))
		}
		for _, hash := range hashes {
			head := c.getHead(hash)
			c.previous = append(c.previous, head.link)
			*head = chainHead{uint32(len(c.previous)), head.tags | getTag(hash)}
		}
	}
}

// CountUnlinkedRows returns the number of rows that a lookup must first link.
func (v *View) CountUnlinkedRows() int {
	v.table.mutex.Lock()
	defer v.table.mutex.Unlock()
	return max(v.CountRows()-len(v.table.chains.previous), 0)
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
	for link != 0 && v.getEntry(link-1).Hash != hash {
		link = previous[link-1]
	}
	return link != 0
}

// Get returns the latest value of key, in a table other than an index.
func (v *View) Get(key []byte) (value []byte, isFound bool) {
	if len(v.offsets) == 0 {
		return nil, false
	}
	for link, previous := v.findChain(v.table.hashKey(key)); link != 0; link = previous[link-1] {
		if rowKey, value := v.getRowAt(v.offsets[link-1]); bytes.Equal(rowKey, key) {
			return value, true
		}
	}
	return nil, false
}
