package store

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func hashKey(key []byte) uint64 { return state.NewRowHint(key).Hash }

// hashSlot holds 32 bits of a hash, and a value plus one. It is zero when empty.
type hashSlot uint64

func newHashSlot(hash uint64, value uint32) hashSlot { return hashSlot(hash>>32<<32 | uint64(value+1)) }

func (s hashSlot) hasHash(hash uint64) bool { return s != 0 && uint64(s)>>32 == hash>>32 }

func (s hashSlot) getValue() uint32 { return uint32(s) - 1 }

// hashTable is a pointer-free table with linear probing. The caller stores and compares the keys.
type hashTable struct {
	slots     []hashSlot
	usedCount int
}

var emptySlot hashSlot

// findSlot returns the slot whose value satisfies isMatch, or else an empty slot. Only after reserveSlots may the
// caller pass an empty slot to setSlot.
func (t *hashTable) findSlot(hash uint64, isMatch func(value uint32) bool) *hashSlot {
	if len(t.slots) == 0 {
		return &emptySlot
	}
	mask := uint64(len(t.slots) - 1)
	for i := hash >> 32; ; i++ {
		if slot := &t.slots[i&mask]; *slot == 0 || slot.hasHash(hash) && isMatch(slot.getValue()) {
			return slot
		}
	}
}

func (t *hashTable) prefetchSlot(hash uint64) {
	if len(t.slots) > 0 {
		cpucache.PrefetchValue(&t.slots[hash>>32&uint64(len(t.slots)-1)])
	}
}

// findKey is findSlot for a table whose values are offsets in data.
func (t *hashTable) findKey(hash uint64, data arena, key []byte) *hashSlot {
	return t.findSlot(hash, func(offset uint32) bool { return bytes.Equal(data.getKey(offset), key) })
}

func (t *hashTable) setSlot(slot *hashSlot, hash uint64, value uint32) {
	if *slot == 0 {
		t.usedCount++
	}
	*slot = newHashSlot(hash, value)
}

// reserveSlots makes room for count more values, at a load factor of at most 3/4.
func (t *hashTable) reserveSlots(count int) {
	size := max(len(t.slots), 8)
	for (t.usedCount+count)*4 > size*3 {
		size *= 2
	}
	if size == len(t.slots) {
		return
	}
	oldSlots := t.slots
	t.slots = allocateTable[hashSlot](size)
	for _, slot := range oldSlots {
		if slot != 0 {
			*t.findSlot(uint64(slot), func(uint32) bool { return false }) = slot
		}
	}
	freeSlice(oldSlots)
}
