// Package memtable buffers a table's writes until a checkpoint.
//
// A write only appends. The structures for lookups and scans catch up when a read needs them, so a follower never builds
// them. Since nothing is overwritten, a View is just a length, and any goroutine can read it while writes continue.
package memtable

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// A row is a 16-bit key size, a 32-bit value size, the key and the value.
	rowHeaderSize = 6
	// RowOverhead is the memory that a row takes besides its key and value.
	RowOverhead = rowHeaderSize + 4
	// EntrySize is the memory that a key of an index table takes.
	EntrySize = 16
	// maxCatchUpCount bounds the rows that a reader indexes while it holds the mutex.
	maxCatchUpCount = 512
)

// View is the first rows of a Table, numbered in the order of their writes. It is valid until Reset or Free.
type View struct {
	table *Table
	// An index table has entries and dictionary. Any other has data and offsets.
	data       []byte
	offsets    []uint32
	entries    []sstable.Entry
	dictionary sstable.Dictionary
}

// Table is written by one goroutine, which alone may use the embedded View or copy it.
type Table struct {
	View
	kind     state.Kind
	capacity int
	// preparedSize is the size of data above which Put calls prepareData.
	preparedSize int
	// middleIndexes is the inverse of dictionary, and lastMiddleIndex is its most recent result, for lastMiddleWord.
	middleIndexes   map[string]int
	lastMiddleIndex int
	lastMiddleWord  uint64
	// outgrown frees the memory that only earlier views use.
	outgrown []func()

	mutex  sync.Mutex
	chains hashChains
	order  keyOrder
}

// NewTable returns a table that holds about capacity bytes without copying. Only the used memory is resident.
func NewTable(kind state.Kind, capacity int) *Table {
	t := &Table{kind: kind, capacity: capacity, middleIndexes: map[string]int{}}
	t.table = t
	return t
}

// growSlice returns a copy of slice with room for count more elements, and adds the original to outgrown.
func growSlice[T any](slice []T, count int, outgrown *[]func()) []T {
	*outgrown = append(*outgrown, func() { offheap.FreeSlice(slice) })
	return append(offheap.AllocateSlice[T](2*len(slice) + count)[:0], slice...)
}

// Put adds a row, and returns the memory that it takes. A later row hides an earlier one with its key.
func (t *Table) Put(key, value []byte) (size int) {
	if t.kind == state.IndexKind {
		t.putEntry(key)
		return EntrySize
	}
	offset := len(t.data)
	end := offset + rowHeaderSize + len(key) + len(value)
	if len(key) > math.MaxUint16 || end > math.MaxUint32 {
		panic(fmt.Sprintf("memtable: a key of %d bytes or a table of %d bytes exceeds its limit", len(key), end))
	}
	if end > t.preparedSize {
		t.prepareData(end)
	}
	if len(t.offsets) == cap(t.offsets) {
		t.offsets = growSlice(t.offsets, t.capacity/EntrySize+1, &t.outgrown)
	}
	t.data, t.offsets = t.data[:end], append(t.offsets, uint32(offset))
	row := t.data[offset:]
	cpucache.PrefetchAhead(row)
	binary.LittleEndian.PutUint16(row, uint16(len(key)))
	binary.LittleEndian.PutUint32(row[2:], uint32(len(value)))
	copy(row[rowHeaderSize:], key)
	copy(row[rowHeaderSize+len(key):], value)
	return RowOverhead + len(key) + len(value)
}

// prepareData makes room for size bytes of rows.
func (t *Table) prepareData(size int) {
	if size > cap(t.data) {
		t.data = growSlice(t.data, t.capacity+size-len(t.data), &t.outgrown)
	}
	if size < offheap.HugePageSize/2 { // Most tables stay small.
		t.preparedSize = min(offheap.HugePageSize/2, cap(t.data))
	} else {
		t.preparedSize = min(offheap.PopulateAhead(t.data, size), cap(t.data))
	}
}

func (t *Table) putEntry(key []byte) {
	end := len(key) - 4
	middle := key[state.HashSize:end]
	// The usual middle fits in a word, which saves a call to compare it.
	middleWord := binary.BigEndian.Uint64(key[end-8:]) << (64 - 8*uint(min(len(middle), 8)))
	if middleWord != t.lastMiddleWord || len(t.dictionary) == 0 || len(middle) != min(len(t.dictionary[0]), 8) {
		t.lastMiddleIndex, t.lastMiddleWord = t.findOrAddMiddle(middle), middleWord
	}
	if len(t.entries) == cap(t.entries) {
		t.entries = growSlice(t.entries, t.capacity/EntrySize+1, &t.outgrown)
	}
	suffix := uint64(t.lastMiddleIndex)<<32 | uint64(binary.BigEndian.Uint32(key[end:]))
	t.entries = append(t.entries, sstable.Entry{Hash: binary.BigEndian.Uint64(key), Suffix: suffix})
}

func (t *Table) findOrAddMiddle(middle []byte) int {
	if index, isFound := t.middleIndexes[string(middle)]; isFound {
		return index
	}
	if len(t.dictionary) > 0 && len(middle) != len(t.dictionary[0]) {
		panic(fmt.Sprintf("memtable: the index keys with the middles %x and %x differ in size", string(middle), t.dictionary[0]))
	}
	t.middleIndexes[string(middle)] = len(t.dictionary)
	t.dictionary = append(t.dictionary, string(middle))
	return len(t.dictionary) - 1
}

// GetSize returns the sum of the results of Put.
func (t *Table) GetSize() int {
	return len(t.data) + (RowOverhead-rowHeaderSize)*len(t.offsets) + EntrySize*len(t.entries)
}

// Reset empties the table and keeps its memory, because the first access to a page is expensive.
func (t *Table) Reset() {
	for _, free := range slices.Concat(t.outgrown, t.chains.outgrown) {
		free()
	}
	t.View = View{table: t, data: t.data[:0], offsets: t.offsets[:0], entries: t.entries[:0]}
	t.outgrown, t.order = nil, keyOrder{}
	clear(t.middleIndexes)
	t.chains.reset()
}

// Free releases the table's memory.
func (t *Table) Free() {
	t.Reset()
	offheap.FreeSlice(t.data)
	offheap.FreeSlice(t.offsets)
	offheap.FreeSlice(t.entries)
	offheap.FreeSlice(t.chains.heads)
	offheap.FreeSlice(t.chains.previous)
}

// CountRows includes hidden rows.
func (v *View) CountRows() int { return len(v.offsets) + len(v.entries) }

func (v *View) getKey(number uint32) []byte { return v.getKeyAt(v.offsets[number]) }

func (v *View) getKeyAt(offset uint32) []byte {
	start := offset + rowHeaderSize
	end := start + uint32(binary.LittleEndian.Uint16(v.data[offset:]))
	return v.data[start:end:end]
}

func (v *View) getRowAt(offset uint32) (key, value []byte) {
	key = v.getKeyAt(offset)
	start := offset + rowHeaderSize + uint32(len(key))
	end := start + binary.LittleEndian.Uint32(v.data[offset+2:])
	return key, v.data[start:end:end]
}
