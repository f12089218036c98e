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
	"unsafe"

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
	EntrySize        = 16
	entriesPerExtent = extentSize / EntrySize
	// maxCatchUpCount bounds the rows that a reader indexes while it holds the mutex.
	maxCatchUpCount = 512
)

// View is the first rows of a Table, numbered in the order of their writes. It is valid until its Arena's Reset or Free.
type View struct {
	table *Table
	// data is the memory of the table's Arena, and size is the sum of the results of Put.
	data []byte
	size int
	// offsets ascend, and locate the rows of a table other than an index.
	offsets []uint32
	// An index table has entryCount entries, which fill the extents at entryOffsets.
	entryOffsets []uint32
	entryCount   int
	dictionary   sstable.Dictionary
}

// Table is written by one goroutine, which alone may use the embedded View or copy it.
type Table struct {
	View
	kind  state.Kind
	arena *Arena
	// The table's current extents are unused from freeStart to freeEnd.
	freeStart, freeEnd int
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

// NewTable returns an empty table in the arena.
func (a *Arena) NewTable(kind state.Kind) *Table {
	t := &Table{kind: kind, arena: a, middleIndexes: map[string]int{}}
	t.table, t.data = t, a.memory
	a.tables = append(a.tables, t)
	return t
}

// getCapacity returns the size up to which the table grows without copying.
func (t *Table) getCapacity() int { return len(t.arena.original) }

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
	if len(key) > math.MaxUint16 {
		panic(fmt.Sprintf("memtable: a key of %d bytes exceeds the limit of %d", len(key), math.MaxUint16))
	}
	rowSize := rowHeaderSize + len(key) + len(value)
	if rowSize > t.freeEnd-t.freeStart {
		t.freeStart, t.freeEnd = t.arena.takeExtents(rowSize)
	}
	if len(t.offsets) == cap(t.offsets) {
		t.offsets = growSlice(t.offsets, t.getCapacity()/EntrySize+1, &t.outgrown)
	}
	row := t.data[t.freeStart:][:rowSize]
	size = RowOverhead + len(key) + len(value)
	t.offsets, t.freeStart, t.size = append(t.offsets, uint32(t.freeStart)), t.freeStart+rowSize, t.size+size
	cpucache.PrefetchAhead(row)
	binary.LittleEndian.PutUint16(row, uint16(len(key)))
	binary.LittleEndian.PutUint32(row[2:], uint32(len(value)))
	copy(row[rowHeaderSize:], key)
	copy(row[rowHeaderSize+len(key):], value)
	return size
}

func (t *Table) putEntry(key []byte) {
	end := len(key) - 4
	middle := key[state.HashSize:end]
	// The usual middle fits in a word, which saves a call to compare it.
	middleWord := binary.BigEndian.Uint64(key[end-8:]) << (64 - 8*uint(min(len(middle), 8)))
	if middleWord != t.lastMiddleWord || len(t.dictionary) == 0 || len(middle) != min(len(t.dictionary[0]), 8) {
		t.lastMiddleIndex, t.lastMiddleWord = t.findOrAddMiddle(middle), middleWord
	}
	if t.freeStart == t.freeEnd {
		t.freeStart, t.freeEnd = t.arena.takeExtents(extentSize)
		t.entryOffsets = append(t.entryOffsets, uint32(t.freeStart))
	}
	suffix := uint64(t.lastMiddleIndex)<<32 | uint64(binary.BigEndian.Uint32(key[end:]))
	*t.getEntryAt(t.freeStart) = sstable.Entry{Hash: binary.BigEndian.Uint64(key), Suffix: suffix}
	t.freeStart, t.entryCount, t.size = t.freeStart+EntrySize, t.entryCount+1, t.size+EntrySize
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

func (t *Table) reset() {
	for _, free := range slices.Concat(t.outgrown, t.chains.outgrown) {
		free()
	}
	t.View = View{table: t, data: t.arena.memory, offsets: t.offsets[:0], entryOffsets: t.entryOffsets[:0]}
	t.freeStart, t.freeEnd, t.outgrown, t.order = 0, 0, nil, keyOrder{}
	clear(t.middleIndexes)
	t.chains.reset()
}

// free follows reset.
func (t *Table) free() {
	offheap.FreeSlice(t.offsets)
	offheap.FreeSlice(t.chains.previous)
}

// CountRows includes hidden rows.
func (v *View) CountRows() int { return len(v.offsets) + v.entryCount }

// GetSize returns the sum of the results of Put.
func (v *View) GetSize() int { return v.size }

func (v *View) getEntryAt(offset int) *sstable.Entry {
	return (*sstable.Entry)(unsafe.Pointer((*[EntrySize]byte)(v.data[offset:])))
}

func (v *View) getEntry(number uint32) *sstable.Entry {
	return v.getEntryAt(int(v.entryOffsets[number/entriesPerExtent] + number%entriesPerExtent*EntrySize))
}

// listEntries returns all entries in consecutive parts, which must not be changed.
func (v *View) listEntries() (parts [][]sstable.Entry) {
	for i, offset := range v.entryOffsets {
		parts = append(parts, unsafe.Slice(v.getEntryAt(int(offset)), min(v.entryCount-i*entriesPerExtent, entriesPerExtent)))
	}
	return parts
}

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
