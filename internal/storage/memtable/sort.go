package memtable

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	maxInsertionSortCount = 24
	// maxRadixBits keeps the ends of all buckets of one pass in the processor's cache.
	maxRadixBits = 10
	// prefetchDistance is the number of rows whose cache misses overlap.
	prefetchDistance = 16
	// yieldCount entries take a few microseconds in each pass.
	yieldCount = 2048
)

// Sorter writes views in key order. It keeps its memory between calls.
type Sorter struct {
	memory []sstable.Entry
	// task is that of the current call, and visitedCount counts the entries since it could last yield.
	task         *background.Task
	visitedCount int
}

// countVisits lets the task yield after every yieldCount entries.
func (s *Sorter) countVisits(count int) {
	s.visitedCount += count
	if s.visitedCount >= yieldCount {
		s.visitedCount = 0
		s.task.YieldCore()
	}
}

// iterateEntries is slices.All with calls of countVisits.
func (s *Sorter) iterateEntries(entries []sstable.Entry) iter.Seq2[int, sstable.Entry] {
	return func(yield func(int, sstable.Entry) bool) {
		for start := 0; start < len(entries); start += yieldCount {
			chunk := entries[start:min(start+yieldCount, len(entries))]
			s.countVisits(len(chunk))
			for i, entry := range chunk {
				if !yield(start+i, entry) {
					return
				}
			}
		}
	}
}

// Free releases the sorter's memory.
func (s *Sorter) Free() {
	offheap.FreeSlice(s.memory)
	s.memory = nil
}

// SortDictionary returns the dictionary for a writer of the view's rows.
func (v *View) SortDictionary() sstable.Dictionary { return slices.Sorted(slices.Values(v.dictionary)) }

// WriteView adds the rows of view that are not hidden.
func (s *Sorter) WriteView(view *View, writer *sstable.Writer, task *background.Task) error {
	s.task = task
	count := view.CountRows()
	s.memory = offheap.GrowSlice(s.memory, 2*count)
	entries, scratch := s.memory[:count], s.memory[count:2*count]
	if len(view.entries) > 0 {
		copy(entries, view.entries)
		view.dictionary.NewTranslator(view.SortDictionary())(entries)
		s.sortEntries(entries, scratch)
		return writer.AddEntries(entries)
	}
	for i := range s.iterateEntries(entries) {
		entries[i].Suffix = uint64(view.offsets[i])
	}
	s.sortRows(view, entries, scratch)
	for i, entry := range entries {
		ahead := view.data[entries[min(i+prefetchDistance, count-1)].Suffix:]
		cpucache.PrefetchBytes(ahead[:min(len(ahead), 64)])
		key, value := view.getRowAt(uint32(entry.Suffix))
		if i+1 < count && entries[i+1].Hash == entry.Hash && bytes.Equal(key, view.getKeyAt(uint32(entries[i+1].Suffix))) {
			continue
		}
		if err := writer.AddRow(key, value); err != nil {
			return err
		}
	}
	return nil
}

// sortRows orders entries whose Suffix is a row's offset by key and offset. Equal keys get an equal Hash.
func (s *Sorter) sortRows(v *View, entries, scratch []sstable.Entry) {
	s.abbreviateKeys(v, entries)
	s.sortEntries(entries, scratch)
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].Hash == entries[start].Hash {
			end++
		}
		switch ties := entries[start:end]; {
		case len(ties) == 1:
		case len(ties) > maxInsertionSortCount && len(ties) < len(entries):
			s.sortRows(v, ties, scratch)
		default:
			s.countVisits(len(ties))
			slices.SortFunc(ties, func(a, b sstable.Entry) int {
				return cmp.Or(bytes.Compare(v.getKeyAt(uint32(a.Suffix)), v.getKeyAt(uint32(b.Suffix))), cmp.Compare(a.Suffix, b.Suffix))
			})
		}
	}
}

// abbreviateKeys sets each Hash to the 8 bytes that follow the prefix that all keys share.
func (s *Sorter) abbreviateKeys(v *View, entries []sstable.Entry) {
	prefix := v.getKeyAt(uint32(entries[0].Suffix))
	shortenPrefix := func(key []byte) { prefix = prefix[:codec.CountCommonBytes(prefix, key)] }
	// A sample nearly always gives the prefix, which saves a pass over the rows.
	for i := len(entries) - 1; i > 0; i -= len(entries)/64 + 1 {
		shortenPrefix(v.getKeyAt(uint32(entries[i].Suffix)))
	}
	for prefixSize := -1; prefixSize != len(prefix); {
		prefixSize = len(prefix)
		for i := range s.iterateEntries(entries) {
			cpucache.PrefetchValue(&v.data[entries[min(i+prefetchDistance, len(entries)-1)].Suffix])
			key := v.getKeyAt(uint32(entries[i].Suffix))
			shortenPrefix(key)
			entries[i].Hash = sstable.AbbreviateKey(key[len(prefix):])
		}
	}
}

func compareEntries(a, b sstable.Entry) int {
	return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.Suffix, b.Suffix))
}

// sortEntries is a radix sort that starts at the highest bit in which the hashes differ.
func (s *Sorter) sortEntries(entries, scratch []sstable.Entry) {
	var differentBits uint64
	for _, entry := range s.iterateEntries(entries) {
		differentBits |= entry.Hash ^ entries[0].Hash
	}
	if differentBits == 0 {
		slices.SortFunc(entries, compareEntries)
		return
	}
	radixBits := min(bits.Len(uint(len(entries))), maxRadixBits)
	shift, mask := max(bits.Len64(differentBits)-radixBits, 0)&63, uint64(1)<<radixBits-1
	var positions [1 << maxRadixBits]uint32
	for _, entry := range s.iterateEntries(entries) {
		positions[entry.Hash>>shift&mask]++
	}
	total := uint32(0)
	for bucket, count := range positions[:mask+1] {
		positions[bucket] = total
		total += count
	}
	for _, entry := range s.iterateEntries(entries) {
		position := &positions[entry.Hash>>shift&mask]
		scratch[*position] = entry
		*position++
	}
	start := uint32(0)
	for _, end := range positions[:mask+1] {
		if end-start > maxInsertionSortCount {
			s.sortEntries(scratch[start:end], entries)
		}
		start = end
	}
	// An insertion sort copies the entries back, and orders the small buckets.
	for i, entry := range s.iterateEntries(scratch[:len(entries)]) {
		for ; i > 0 && entry.IsBefore(entries[i-1]); i-- {
			entries[i] = entries[i-1]
		}
		entries[i] = entry
	}
}
