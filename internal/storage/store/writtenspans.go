package store

import (
	"cmp"
	"math"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Replicas checkpoint at different indexes, and a repair needs every file of a peer whose span overlaps the damaged
// one's. So a span covers only the entries from the table's first write to its last, not all since the last checkpoint.

// TrackEntries tells the store that each write belongs to the entry after getAppliedIndex. Any goroutine may call it.
func (s *Store) TrackEntries(getAppliedIndex func() uint64) {
	s.getAppliedIndex.Store(&getAppliedIndex)
}

// recordWrite extends the span of table's next file.
func (s *Store) recordWrite(table state.Table) {
	entry := logSpan{lastIndex: math.MaxUint64}
	if getAppliedIndex := s.getAppliedIndex.Load(); getAppliedIndex != nil {
		entry.baseIndex = (*getAppliedIndex)()
		entry.lastIndex = entry.baseIndex + 1
	}
	if span := &s.writtenSpans[table]; span.lastIndex == 0 {
		*span = entry
	} else {
		span.lastIndex = max(span.lastIndex, entry.lastIndex)
	}
}

// takeWrittenSpans returns the span of each table's file in the checkpoint at index.
func (s *Store) takeWrittenSpans(index uint64) (spans [state.TableCount]logSpan) {
	for table, written := range s.writtenSpans {
		lastIndex := min(cmp.Or(written.lastIndex, index), index)
		spans[table] = logSpan{max(written.baseIndex, s.checkpoint.Index), lastIndex, lastIndex}
	}
	clear(s.writtenSpans[:])
	return spans
}
