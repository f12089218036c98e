package store

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
)

// writeBuffer has the writes between two checkpoints.
type writeBuffer struct {
	tables    [state.TableCount]*memtable.Table
	size      int
	startedAt time.Time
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
	case s.spare == nil:
		for _, table := range buffer.tables {
			table.Reset()
		}
		s.spare = buffer
	default:
		buffer.free()
	}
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
