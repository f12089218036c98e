package memtable

import (
	"bytes"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// A page that was returned to the kernel reads as zeros.
func TestResetKeepsOnlyKeptSizeResidentForAnyMixOfTables(t *testing.T) {
	const keptSize, usedSize, rowSize = 2 * offheap.HugePageSize, 6 * offheap.HugePageSize, extentSize / 2
	arena, value := NewArena(8*offheap.HugePageSize), bytes.Repeat([]byte{1}, rowSize)
	defer arena.Free()
	for _, table := range []*Table{arena.NewTable(state.RecordKind), arena.NewTable(state.RecordKind)} {
		for arena.usedSize < usedSize {
			table.Put([]byte("key"), value)
		}
		arena.Reset(keptSize)
		if keptCount := bytes.Count(arena.GetMemory(), value); keptCount*extentSize < keptSize || keptCount*extentSize > keptSize+offheap.HugePageSize {
			t.Errorf("%d extents of %d bytes are resident after Reset(%d)", keptCount, extentSize, keptSize)
		}
	}
}

func TestBucketsOfUsualTablesAreInLookupMemory(t *testing.T) {
	arena := NewArena(44 << 20)
	defer arena.Free()
	index, key := arena.NewTable(state.IndexKind), []byte("hashhashmiddle0000")
	index.Put(key, nil)
	index.ContainsHash(0)
	for _, kind := range []state.Kind{state.RecordKind, state.MutableKind, state.MutableKind} {
		table := arena.NewTable(kind)
		table.Put(key, nil)
		table.Get(key)
	}
	if usedSize, size := 8*int(arena.usedHeadCount.Load()), len(arena.GetLookupMemory()); size != 2*offheap.HugePageSize || usedSize > size*105/100 {
		t.Errorf("the buckets take %d bytes, and the lookup memory has %d", usedSize, size)
	}
}
