package store

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
)

// maxKeptPercent ends the reuse of a buffer whose tables were each large at another time, as after an import.
const maxKeptPercent = 110

// writeBuffer has the writes between two checkpoints.
type writeBuffer struct {
	tables    [state.TableCount]*memtable.Table
	size      int
	startedAt time.Time
	// peakSizes is the memory that each table has kept from the buffer's earlier uses.
	peakSizes [state.TableCount]int
	// referenceCount counts the store and its background reads. Only the store's goroutine changes it.
	referenceCount int
}

// takeBuffer returns an empty buffer with one reference.
func (s *Store) takeBuffer() *writeBuffer {
	buffer := s.spare
	s.spare = nil
	if buffer == nil {
		buffer = new(writeBuffer)
		for table := range state.TableCount {
			buffer.tables[table] = memtable.NewTable(table.GetKind(), 2*s.directory.budget.bufferSize)
		}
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
	case s.spare == nil && buffer.updatePeakSizes() <= max(s.directory.budget.bufferSize, buffer.size)*maxKeptPercent/100:
		for _, table := range buffer.tables {
			table.Reset()
		}
		s.spare = buffer
	default:
		buffer.free()
	}
}

// updatePeakSizes returns their sum.
func (b *writeBuffer) updatePeakSizes() (totalSize int) {
	for i, table := range b.tables {
		b.peakSizes[i] = max(b.peakSizes[i], table.GetSize())
		totalSize += b.peakSizes[i]
	}
	return totalSize
}

func (b *writeBuffer) free() {
	for _, table := range b.tables {
		table.Free()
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
