package storage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/state"
)

// minCachedChainLength is the number of keys from which a hash keeps its sorted list between scans.
const minCachedChainLength = 32

// tableBuffer holds one table's unsaved writes. A write only appends. Each index catches up when a read needs it, so
// a replica that never reads builds none.
type tableBuffer struct {
	data        arena
	recordCount int
	// peakSize is the largest size that data has had at a reset.
	peakSize int
	// wasRead is set by a read of the table while this buffer is active, unless the row cache answers it.
	wasRead bool

	// sorted orders the records in data[:sortedSize] by key.
	sorted     []uint32
	sortedSize uint32

	// hashed covers the records in data[:hashedSize]. For Rows it maps a key to its last record's offset. For an index
	// table it maps a hash to the index in links of its last record.
	hashed     hashTable
	hashedSize uint32
	links      []chainLink
	chains     map[uint64]*sortedChain
	scratch    []uint32
}

// chainLink is a record, and the index of the previous link with the same hash.
type chainLink struct{ offset, previous uint32 }

// noLink is the value of an empty hashSlot.
const noLink = ^uint32(0)

// sortedChain orders one hash's records up to lastLink.
type sortedChain struct {
	sorted   []uint32
	lastLink uint32
}

// writeBuffer holds the writes between two checkpoints.
type writeBuffer [tableCount]tableBuffer

// reset empties the buffer. Keeping a table's memory saves its page faults, unless the load has dropped.
func (b *writeBuffer) reset(mayKeepMemory bool) {
	for i := range b {
		t := &b[i]
		if mayKeepMemory && 4*len(t.data) > t.peakSize {
			clear(t.hashed.slots)
			*t = tableBuffer{data: t.data[:0], sorted: t.sorted[:0], hashed: hashTable{slots: t.hashed.slots}, links: t.links[:0], peakSize: max(t.peakSize, len(t.data))}
			continue
		}
		freeSlice(t.data)
		freeSlice(t.hashed.slots)
		freeSlice(t.links)
		*t = tableBuffer{}
	}
}

// listOffsets returns the offsets of the records from start on.
func listOffsets(data arena, start uint32, offsets []uint32) []uint32 {
	for ; int(start) < len(data); start = data.getNextOffset(start) {
		cpucache.PrefetchAhead(data[start:][:1])
		offsets = append(offsets, start)
	}
	return offsets
}

// seekSorted returns, in key order, the offsets of the keys that are at least start.
func (b *tableBuffer) seekSorted(start []byte) []uint32 {
	if int(b.sortedSize) < len(b.data) {
		b.sorted = mergeOffsets(b.data, b.sorted, listOffsets(b.data, b.sortedSize, nil))
		b.sortedSize = uint32(len(b.data))
	}
	return b.sorted[searchOffsets(b.data, b.sorted, start):]
}

func (b *tableBuffer) getSorted(key []byte) (value []byte, isFound bool) {
	if offsets := b.seekSorted(key); len(offsets) > 0 && bytes.Equal(b.data.getKey(offsets[0]), key) {
		return b.data.getValue(offsets[0]), true
	}
	return nil, false
}

func (b *tableBuffer) getHashed(hash uint64, key []byte) (value []byte, isFound bool) {
	for ; int(b.hashedSize) < len(b.data); b.hashedSize = b.data.getNextOffset(b.hashedSize) {
		b.hashed.reserveSlots(1)
		recordKey := b.data.getKey(b.hashedSize)
		recordHash := hashKey(recordKey)
		b.hashed.setSlot(b.hashed.findKey(recordHash, b.data, recordKey), recordHash, b.hashedSize)
	}
	if slot := *b.hashed.findKey(hash, b.data, key); slot != 0 {
		return b.data.getValue(slot.getValue()), true
	}
	return nil, false
}

func getIndexHash(key []byte) uint64 { return binary.BigEndian.Uint64(key[:state.HashSize]) }

// mixIndexHash spreads even poorly distributed hashes over the bits that hashTable uses.
func mixIndexHash(hash uint64) uint64 { return (hash ^ hash>>32) * 0x9e3779b97f4a7c15 }

func (b *tableBuffer) findChain(hash uint64) *hashSlot {
	return b.hashed.findSlot(mixIndexHash(hash), func(link uint32) bool {
		return getIndexHash(b.data.getKey(b.links[link].offset)) == hash
	})
}

// linkNewRecords delays a new leader's first lookup, so it works in batches whose cache misses overlap.
func (b *tableBuffer) linkNewRecords() {
	b.hashed.reserveSlots(b.recordCount - len(b.links))
	b.links = growSlice(b.links, b.recordCount-len(b.links))
	var batch [prefetchCount]uint64
	for len(b.links) < b.recordCount {
		first, hashes := len(b.links), batch[:min(prefetchCount, b.recordCount-len(b.links))]
		for i := range hashes {
			hashes[i] = getIndexHash(b.data.getKey(b.hashedSize))
			b.hashed.prefetchSlot(mixIndexHash(hashes[i]))
			b.links = append(b.links, chainLink{offset: b.hashedSize})
			b.hashedSize = b.data.getNextOffset(b.hashedSize)
		}
		for i, hash := range hashes {
			slot := b.findChain(hash)
			b.links[first+i].previous = slot.getValue()
			b.hashed.setSlot(slot, mixIndexHash(hash), uint32(first+i))
		}
	}
}

// seekHash is seekSorted limited to the hash of start.
func (b *tableBuffer) seekHash(start []byte) []uint32 {
	if len(b.links) < b.recordCount {
		b.linkNewRecords()
	}
	hash := getIndexHash(start)
	slot := b.findChain(hash)
	if *slot == 0 {
		return nil
	}
	chain := b.chains[hash]
	if chain == nil {
		b.scratch = b.listChain(slot.getValue(), noLink, b.scratch[:0])
		sorted := sortOffsetsOnce(b.data, b.scratch)
		if len(b.scratch) >= minCachedChainLength {
			if b.chains == nil {
				b.chains = map[uint64]*sortedChain{}
			}
			b.chains[hash] = &sortedChain{slices.Clone(sorted), slot.getValue()}
		}
		return sorted[searchOffsets(b.data, sorted, start):]
	}
	chain.sorted = mergeOffsets(b.data, chain.sorted, b.listChain(slot.getValue(), chain.lastLink, nil))
	chain.lastLink = slot.getValue()
	return chain.sorted[searchOffsets(b.data, chain.sorted, start):]
}

// listChain fills the empty slice offsets with a chain's records after endLink, in write order.
func (b *tableBuffer) listChain(link, endLink uint32, offsets []uint32) []uint32 {
	for ; link != endLink; link = b.links[link].previous {
		offsets = append(offsets, b.links[link].offset)
	}
	slices.Reverse(offsets)
	return offsets
}
