package memtable

import (
	"fmt"
	"math"

	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// extentSize is the unit in which tables take memory from their Arena.
const extentSize = 64 << 10

// Arena has the rows and entries of several tables in one mapping, so that the same pages serve any mix of writes.
// Only the goroutine that writes the tables may use it, except for GetMemory.
type Arena struct {
	// memory is original, or a larger copy until the next Reset. It is in use up to usedSize.
	memory, original []byte
	usedSize         int
	// populateAt is the usedSize from which offheap.PopulateAhead is due.
	populateAt int
	tables     []*Table
	// outgrown frees the memory that only earlier views use.
	outgrown []func()
}

// NewArena returns an Arena that holds capacity bytes without copying. Only the used memory is resident.
func NewArena(capacity int) *Arena {
	memory := offheap.AllocateSlice[byte](max(capacity, extentSize))
	return &Arena{memory: memory, original: memory, populateAt: offheap.HugePageSize / 2} // Most arenas stay small.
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
}
