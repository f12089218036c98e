package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/state"
)

const recordHeaderSize = 6

// arena is a sequence of records: a 16-bit key size, a 32-bit value size, the key and the value.
type arena []byte

// appendRecord returns the new record's offset. key and value may refer to the arena.
func (a *arena) appendRecord(key, value []byte) uint32 {
	data, offset := *a, len(*a)
	end := offset + recordHeaderSize + len(key) + len(value)
	if len(key) > math.MaxUint16 || end >= math.MaxUint32 {
		panic(fmt.Sprintf("storage: a key of %d bytes or a buffer of %d bytes exceeds its limit", len(key), end))
	}
	if end > cap(data) {
		key, value = bytes.Clone(key), bytes.Clone(value)
		data = growSlice(data, end-offset)
	}
	data = data[:end]
	cpucache.PrefetchAhead(data[offset:])
	binary.LittleEndian.PutUint16(data[offset:], uint16(len(key)))
	binary.LittleEndian.PutUint32(data[offset+2:], uint32(len(value)))
	copy(data[offset+recordHeaderSize:], key)
	copy(data[end-len(value):], value)
	*a = data
	return uint32(offset)
}

func (a arena) getKey(offset uint32) []byte {
	start := offset + recordHeaderSize
	end := start + uint32(binary.LittleEndian.Uint16(a[offset:]))
	return a[start:end:end]
}

func (a arena) getValue(offset uint32) []byte {
	start, end := offset+recordHeaderSize+uint32(binary.LittleEndian.Uint16(a[offset:])), a.getNextOffset(offset)
	return a[start:end:end]
}

func (a arena) getNextOffset(offset uint32) uint32 {
	return offset + recordHeaderSize + uint32(binary.LittleEndian.Uint16(a[offset:])) + binary.LittleEndian.Uint32(a[offset+2:])
}

// prefetchCount is the number of records whose cache misses a scan overlaps.
const prefetchCount = 64

// prefetchRecord covers the key and the start of the value.
func (a arena) prefetchRecord(offset uint32) {
	cpucache.PrefetchBytes(a[offset:min(int(offset)+48, len(a))])
}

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
