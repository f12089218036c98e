package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// minCachedChainLength is the number of keys from which a hash keeps its sorted list between scans.
const minCachedChainLength = 32

// tableBuffer holds one table's unsaved writes. A write only appends. Each index catches up when a read needs it, so
// a replica that never reads builds none.
type tableBuffer struct {
	data arena
	// offsets locates each record, in write order. Finding them in data would read all of it.
	offsets []uint32
	// peakSize is the largest size that data has had at a reset.
	peakSize int
	// wasRead is set by a read of the table while this buffer is active, unless the row cache answers it.
	wasRead bool

	// sorted orders the records at offsets[:sortedCount] by key.
	sorted      []uint32
	sortedCount int

	// hashed covers the records at offsets[:hashedCount]. For Rows it maps a key to its last record's offset. For an index
	// table it maps a hash to the index of its last record, and links has for each record the previous one with its hash.
	hashed      hashTable
	hashedCount int
	links       []uint32
	chains      map[uint64]*sortedChain
	scratch     []uint32
}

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
			*t = tableBuffer{data: t.data[:0], offsets: t.offsets[:0], sorted: t.sorted[:0], hashed: hashTable{slots: t.hashed.slots}, links: t.links[:0], peakSize: max(t.peakSize, len(t.data))}
			continue
		}
		freeSlice(t.data)
		freeSlice(t.offsets)
		freeSlice(t.hashed.slots)
		freeSlice(t.links)
		*t = tableBuffer{}
	}
}

// seekSorted returns, in key order, the offsets of the keys that are at least start.
func (b *tableBuffer) seekSorted(start []byte) []uint32 {
	if b.sortedCount < len(b.offsets) {
		b.scratch = append(b.scratch[:0], b.offsets[b.sortedCount:]...)
		b.sorted, b.sortedCount = mergeOffsets(b.data, b.sorted, b.scratch), len(b.offsets)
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
	for ; b.hashedCount < len(b.offsets); b.hashedCount++ {
		b.hashed.reserveSlots(1)
		recordKey := b.data.getKey(b.offsets[b.hashedCount])
		recordHash := hashKey(recordKey)
		b.hashed.setSlot(b.hashed.findKey(recordHash, b.data, recordKey), recordHash, b.offsets[b.hashedCount])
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
		return getIndexHash(b.data.getKey(b.offsets[link])) == hash
	})
}

// linkNewRecords delays a new leader's first lookup, so it works in batches whose cache misses overlap.
func (b *tableBuffer) linkNewRecords() {
	newOffsets := b.offsets[b.hashedCount:]
	b.hashed.reserveSlots(len(newOffsets))
	b.links, b.hashedCount = growSlice(b.links, len(newOffsets)), len(b.offsets)
	for offsets := range slices.Chunk(newOffsets, prefetchCount) {
		var hashes [prefetchCount]uint64
		for i, offset := range offsets {
			hashes[i] = getIndexHash(b.data.getKey(offset))
			b.hashed.prefetchSlot(mixIndexHash(hashes[i]))
		}
		for _, hash := range hashes[:len(offsets)] {
			slot := b.findChain(hash)
			b.links = append(b.links, slot.getValue())
			b.hashed.setSlot(slot, mixIndexHash(hash), uint32(len(b.links)-1))
		}
	}
}

// seekHash is seekSorted limited to the hash of start.
func (b *tableBuffer) seekHash(start []byte) []uint32 {
	if b.hashedCount < len(b.offsets) {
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
	for ; link != endLink; link = b.links[link] {
		offsets = append(offsets, b.offsets[link])
	}
	slices.Reverse(offsets)
	return offsets
}
