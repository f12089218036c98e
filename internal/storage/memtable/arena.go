package memtable

import (
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// extentSize is the unit in which tables take memory from their Arena.
const extentSize = 64 << 10

// Arena has the rows and entries of several tables in one mapping, so that the same pages serve any mix of writes.
// Only the goroutine that writes the tables may use it, except for GetMemory and GetLookupMemory.
type Arena struct {
	// memory is original, or a larger copy until the next Reset. It is in use up to usedSize.
	memory, original []byte
	usedSize         int
	// populateAt is the usedSize from which offheap.PopulateAhead is due.
	populateAt int
	tables     []*Table
	// outgrown frees the memory that only earlier views use.
	outgrown []func()
	// heads has the buckets of the tables that have had a lookup, next to each other so that they share huge pages.
	// Any reader may take some.
	heads         []chainHead
	usedHeadCount atomic.Int64
}

// NewArena returns an Arena that holds capacity bytes without copying. Only the used memory is resident.
func NewArena(capacity int) *Arena {
	memory := offheap.AllocateSlice[byte](max(capacity, extentSize))
	heads := offheap.AllocateSlice[chainHead](int(state.TableCount) * countBuckets(len(memory), state.RecordKind))
	return &Arena{memory: memory, original: memory, heads: heads, populateAt: offheap.HugePageSize / 2} // Most arenas stay small.
}

// takeHeads returns count empty buckets, for one of at most state.TableCount tables.
func (a *Arena) takeHeads(count int) []chainHead {
	end := int(a.usedHeadCount.Add(int64(count)))
	heads := a.heads[end-count : end : end]
	// A page that is read before it is written would fault twice, and the second fault interrupts every core of the process.
	clear(heads)
	return heads
}

// GetLookupMemory returns the whole huge pages in which a leader's usual lookups start. It is valid until Free.
func (a *Arena) GetLookupMemory() []byte {
	const headSize, usualTableCount = int(unsafe.Sizeof(chainHead{})), 3
	size := usualTableCount * headSize * countBuckets(len(a.original), state.RecordKind)
	size = (size + offheap.HugePageSize/2) &^ (offheap.HugePageSize - 1)
	return unsafe.Slice((*byte)(unsafe.Pointer(&a.heads[0])), size)
}

// GetMemory returns the memory that the first writes after each Reset use. It is valid until Free.
func (a *Arena) GetMemory() []byte { return a.original }

// takeExtents returns the offsets of at least size unused bytes, which follow those of all earlier calls.
func (a *Arena) takeExtents(size int) (start, end int) {
	start, end = a.usedSize, a.usedSize+(size+extentSize-1)/extentSize*extentSize
	if end > math.MaxUint32 {
		panic(fmt.Sprintf("memtable: an arena of %d bytes exceeds the limit of %d", end, math.MaxUint32))
	}
	if end > len(a.memory) {
		larger := offheap.AllocateSlice[byte](2 * end)
		copy(larger, a.memory[:start])
		a.outgrown = append(a.outgrown, func() { offheap.FreeSlice(larger) })
		a.memory = larger
		for _, t := range a.tables {
			t.data = larger
		}
	}
	if a.usedSize = end; end >= a.populateAt {
		a.populateAt = offheap.PopulateAhead(a.memory, end)
	}
	return start, end
}

// Reset empties the tables. It keeps about keptSize bytes resident, because the first access to a page is expensive.
func (a *Arena) Reset(keptSize int) {
	if keptSize < min(a.usedSize, len(a.original)) {
		offheap.DiscardPages(a.original[keptSize:])
		a.populateAt = keptSize
	}
	a.memory, a.usedSize = a.original, 0
	for _, t := range a.tables {
		t.reset()
	}
	for _, free := range a.outgrown {
		free()
	}
	a.outgrown = nil
}

// Free releases the memory of the arena and its tables.
func (a *Arena) Free() {
	a.Reset(math.MaxInt)
	for _, t := range a.tables {
		t.free()
	}
	offheap.FreeSlice(a.original)
	offheap.FreeSlice(a.heads)
}
