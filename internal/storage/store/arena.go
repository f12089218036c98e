package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const recordHeaderSize = 6

// arena is a sequence of records: a 16-bit key size, a 32-bit value size, the key and the value.
type arena []byte

// appendRecord copies key and value, which may refer to the arena.
func (a *arena) appendRecord(key, value []byte) {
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

func (a arena) prefetchRecord(offset uint32, size int) {
	cpucache.PrefetchBytes(a[offset:min(int(offset)+size, len(a))])
}
