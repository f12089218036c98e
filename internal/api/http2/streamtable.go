package http2

import (
	"cmp"
	"iter"
	"slices"
)

// streamTable finds open streams by ID. IDs only ascend and streams end roughly in order, so a sorted array is used
// sequentially, where a hash table would miss the CPU cache twice per request.
type streamTable struct {
	// entries also has closed streams, as nil, until add removes them.
	entries []streamEntry
	count   int
}

type streamEntry struct {
	id     uint32
	stream *stream
}

// add requires an ID above all earlier ones.
func (t *streamTable) add(st *stream) {
	if len(t.entries) == cap(t.entries) && 2*t.count <= len(t.entries) {
		t.entries = slices.DeleteFunc(t.entries, func(entry streamEntry) bool { return entry.stream == nil })
	}
	t.entries = append(t.entries, streamEntry{st.id, st})
	t.count++
}

func (t *streamTable) findIndex(id uint32) (index int, exists bool) {
	if last := len(t.entries) - 1; last >= 0 {
		// This index is right unless there is a gap in the IDs after id.
		if index := last - int((t.entries[last].id-id)/2); index >= 0 && t.entries[index].id == id {
			return index, true
		}
	}
	return slices.BinarySearchFunc(t.entries, id, func(entry streamEntry, id uint32) int { return cmp.Compare(entry.id, id) })
}

// find returns nil unless the stream is open.
func (t *streamTable) find(id uint32) *stream {
	if index, exists := t.findIndex(id); exists {
		return t.entries[index].stream
	}
	return nil
}

// remove requires an open stream.
func (t *streamTable) remove(id uint32) {
	index, _ := t.findIndex(id)
	t.entries[index].stream = nil
	t.count--
}

// iterate permits remove during the iteration.
func (t *streamTable) iterate() iter.Seq[*stream] {
	return func(yield func(*stream) bool) {
		for _, entry := range t.entries {
			if entry.stream != nil && !yield(entry.stream) {
				return
			}
		}
	}
}
