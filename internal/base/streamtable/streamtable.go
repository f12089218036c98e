// Package streamtable holds the open streams of an HTTP/2 connection.
package streamtable

import (
	"cmp"
	"iter"
	"slices"
)

// Table finds open streams by ID. IDs only ascend and streams end roughly in order, so a sorted array is used
// sequentially, where a hash table would miss the CPU cache twice per request.
type Table[T any] struct {
	// entries also has closed streams, as nil, until Add removes them.
	entries []streamEntry[T]
	count   int
}

type streamEntry[T any] struct {
	id     uint32
	stream *T
}

// Len returns the number of open streams.
func (t *Table[T]) Len() int { return t.count }

// Add requires an ID above all earlier ones.
func (t *Table[T]) Add(id uint32, stream *T) {
	if len(t.entries) == cap(t.entries) && 2*t.count <= len(t.entries) {
		t.removeClosedEntries()
	}
	t.entries = append(t.entries, streamEntry[T]{id, stream})
	t.count++
}

// removeClosedEntries leaves those in the newer half, unless it must. Their gaps would make findIndex search.
func (t *Table[T]) removeClosedEntries() {
	isClosed := func(entry streamEntry[T]) bool { return entry.stream == nil }
	half := len(t.entries) / 2
	keptCount := len(slices.DeleteFunc(t.entries[:half], isClosed))
	if t.entries = slices.Delete(t.entries, keptCount, half); 2*keptCount >= half {
		t.entries = slices.DeleteFunc(t.entries, isClosed)
	}
}

func (t *Table[T]) findIndex(id uint32) (index int, exists bool) {
	if last := len(t.entries) - 1; last >= 0 {
		// This index is right unless there is a gap in the IDs after id.
		if index := last - int((t.entries[last].id-id)/2); index >= 0 && t.entries[index].id == id {
			return index, true
		}
	}
	return slices.BinarySearchFunc(t.entries, id, func(entry streamEntry[T], id uint32) int { return cmp.Compare(entry.id, id) })
}

// Find returns nil unless the stream is open.
func (t *Table[T]) Find(id uint32) *T {
	if index, exists := t.findIndex(id); exists {
		return t.entries[index].stream
	}
	return nil
}

// Remove requires an open stream.
func (t *Table[T]) Remove(id uint32) {
	index, _ := t.findIndex(id)
	t.entries[index].stream = nil
	t.count--
}

// All ascends by ID, and permits Remove during the iteration.
func (t *Table[T]) All() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for _, entry := range t.entries {
			if entry.stream != nil && !yield(entry.id, entry.stream) {
				return
			}
		}
	}
}
