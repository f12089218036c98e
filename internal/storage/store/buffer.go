package store

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// maxKeptPercent of its budget covers a buffer's unused extents and its last entry, but not a late checkpoint.
const maxKeptPercent = 110

// usualCheckoutSize is about the least that a checkout adds to a buffer, for each row of its largest table.
const usualCheckoutSize = 110

// writeBuffer has the writes between two checkpoints.
type writeBuffer struct {
	arena     *memtable.Arena
	tables    [state.TableCount]*memtable.Table
	size      int
	startedAt time.Time
	// referenceCount counts the store and its background reads. Only the store's goroutine changes it.
	referenceCount int
}

func (t *tree) getKeptSize() int { return t.directory.budget.bufferSize * maxKeptPercent / 100 }

func (t *tree) newBuffer() *writeBuffer {
	buffer := &writeBuffer{arena: memtable.NewArena(2 * t.directory.budget.bufferSize)}
	for table := range state.TableCount {
		buffer.tables[table] = buffer.arena.NewTable(table.GetKind())
	}
	return buffer
}

// takeBuffer returns an empty buffer with one reference. It is a temporary one if a read still uses the previous one.
func (s *Store) takeBuffer() (buffer *writeBuffer) {
	if i := slices.IndexFunc(s.permanentBuffers[:], func(b *writeBuffer) bool { return b.referenceCount == 0 }); i >= 0 {
		buffer = s.permanentBuffers[i]
	} else {
		buffer = s.newBuffer()
	}
	buffer.size, buffer.startedAt, buffer.referenceCount = 0, time.Now(), 1
	return buffer
}

// releaseBuffer accepts nil.
func (s *Store) releaseBuffer(buffer *writeBuffer) {
	if buffer == nil {
		return
	}
	buffer.referenceCount--
	switch {
	case buffer.referenceCount > 0:
	case slices.Contains(s.permanentBuffers[:], buffer):
		buffer.arena.Reset(s.getKeptSize())
	default:
		buffer.arena.Free()
	}
}

// PrefaultBuffers makes the write buffers resident, so that the first peak does not pay for their page faults.
// It must return before the store closes.
func (s *Store) PrefaultBuffers(mayContinue offheap.Gate) {
	for _, buffer := range s.permanentBuffers {
		offheap.Prefault(mayContinue, buffer.arena.GetMemory()[:s.getKeptSize()])
		offheap.Prefault(mayContinue, buffer.arena.GetLookupMemory())
	}
	if mayContinue() && s.sorterMutex.TryLock() {
		defer s.sorterMutex.Unlock()
		s.sorter.Reserve(s.directory.budget.bufferSize / usualCheckoutSize)
	}
}

// setBuffers replaces the buffers, without changing their reference counts. frozen may be nil.
func (s *Store) setBuffers(active, frozen *writeBuffer) {
	s.active, s.frozen = active, frozen
	for table := range state.TableCount {
		s.reader.buffers[0][table], s.reader.buffers[1][table] = &active.tables[table].View, nil
		if frozen != nil {
			s.reader.buffers[1][table] = &frozen.tables[table].View
		}
	}
}
