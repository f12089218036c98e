package memtable

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	maxInsertionSortCount = 24
	// maxRadixBits keeps the ends of all buckets of one pass in the processor's cache.
	maxRadixBits = 10
	// The first pass makes parts of about 2^partBits entries. Each is sorted and written while it is in that cache.
	partBits = 9
	// prefetchDistance is the number of rows whose cache misses overlap.
	prefetchDistance   = 16
	maxRowPrefetchSize = 256
	// yieldCount entries take a few microseconds in each pass.
	yieldCount = 2048
)

// Sorter writes views in key order. It keeps its memory between calls.
type Sorter struct {
	// memory is resident up to its length.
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

// visitChunks calls visit with consecutive parts of entries, and lets the task yield between them.
func (s *Sorter) visitChunks(entries []sstable.Entry, visit func(chunk []sstable.Entry)) {
	for chunk := range slices.Chunk(entries, yieldCount) {
		s.countVisits(len(chunk))
		visit(chunk)
	}
}

// Free releases the sorter's memory.
func (s *Sorter) Free() {
	offheap.FreeSlice(s.memory)
	s.memory = nil
}

// SortDictionary returns the dictionary for a writer of the view's rows.
func (v *View) SortDictionary() sstable.Dictionary { return slices.Sorted(slices.Values(v.dictionary)) }

// Reserve makes the memory for count rows resident.
func (s *Sorter) Reserve(count int) {
	if 2*count > cap(s.memory) {
		s.Free()
		s.memory = offheap.AllocateSlice[sstable.Entry](16 * count)[:0]
	}
	if 2*count > len(s.memory) {
		s.memory = s.memory[:min(2*count+offheap.HugePageSize/EntrySize, 3*count, cap(s.memory))]
		offheap.PopulateHugePages(s.memory)
	}
}

// WriteView adds the rows of view that are not hidden.
func (s *Sorter) WriteView(view *View, writer *sstable.Writer, task *background.Task) error {
	s.task = task
	count := view.CountRows()
	s.Reserve(count)
	entries, scratch := s.memory[:count], s.memory[count:2*count]
	if view.entryCount > 0 {
		translate := view.dictionary.NewTranslator(view.SortDictionary())
		return s.visitParts(view.listEntries(), entries, math.MaxUint64, func(part []sstable.Entry) error {
			translate(part)
			s.sortEntries(part, scratch)
			return writer.AddEntries(part)
		})
	}
	for i, offset := range view.offsets {
		entries[i].Suffix = uint64(offset)
	}
	return s.writeRows(view, entries, scratch, writer)
}

// writeRows takes entries whose Suffix is a row's offset, in ascending order. It overwrites entries and scratch.
func (s *Sorter) writeRows(v *View, entries, scratch []sstable.Entry, writer *sstable.Writer) error {
	maxHash, isExact := s.rankKeys(v, entries)
	rowPrefetchSize := uintptr(min(v.size/len(v.offsets), maxRowPrefetchSize))
	return s.visitParts([][]sstable.Entry{entries}, scratch[:len(entries)], maxHash, func(part []sstable.Entry) error {
		s.sortEntries(part, entries)
		if isExact {
			part = dropHiddenRows(part)
		}
		for start, end, prefetchedCount := 0, 0, 0; start < len(part); start = end {
			for end++; end < len(part) && part[end].Hash == part[start].Hash; {
				end++
			}
			for ; prefetchedCount < min(start+prefetchDistance, len(part)); prefetchedCount++ {
				cpucache.PrefetchFrom(&v.data[part[prefetchedCount].Suffix], rowPrefetchSize)
			}
			var err error
			switch ties := part[start:end]; {
			case len(ties) == 1:
				err = writer.AddRow(v.getRowAt(uint32(ties[0].Suffix)))
			case len(ties) > maxInsertionSortCount && len(ties) < len(entries):
				err = s.writeRows(v, ties, entries, writer)
			default:
				err = s.writeTies(v, ties, writer)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// dropHiddenRows keeps the last of the sorted entries with each Hash.
func dropHiddenRows(entries []sstable.Entry) []sstable.Entry {
	last := 0
	for _, entry := range entries {
		difference := entry.Hash - entries[last].Hash
		last += int((difference | -difference) >> 63) // A branch could not be predicted.
		entries[last] = entry
	}
	return entries[:last+1]
}

// writeTies is writeRows by comparisons of keys.
func (s *Sorter) writeTies(v *View, ties []sstable.Entry, writer *sstable.Writer) error {
	s.countVisits(len(ties))
	slices.SortFunc(ties, func(a, b sstable.Entry) int {
		return cmp.Or(bytes.Compare(v.getKeyAt(uint32(a.Suffix)), v.getKeyAt(uint32(b.Suffix))), cmp.Compare(a.Suffix, b.Suffix))
	})
	for i, entry := range ties {
		key, value := v.getRowAt(uint32(entry.Suffix))
		if i+1 < len(ties) && bytes.Equal(key, v.getKeyAt(uint32(ties[i+1].Suffix))) {
			continue
		}
		if err := writer.AddRow(key, value); err != nil {
			return err
		}
	}
	return nil
}

func compareEntries(a, b sstable.Entry) int {
	return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.Suffix, b.Suffix))
}

// bucketEnds has the end of each bucket of one pass.
type bucketEnds [1 << maxRadixBits]uint32

// distribute is a stable counting sort by the highest radixBits of the lowest hashBits of each Hash.
func (s *Sorter) distribute(sources [][]sstable.Entry, target []sstable.Entry, hashBits, radixBits int, positions *bucketEnds) (ends []uint32) {
	shift, mask := max(hashBits-radixBits, 0)&63, (uint64(1)<<radixBits-1)%uint64(len(positions))
	for _, source := range sources {
		s.visitChunks(source, func(chunk []sstable.Entry) {
			for _, entry := range chunk {
				positions[entry.Hash>>shift&mask]++
			}
		})
	}
	total := uint32(0)
	for bucket, count := range positions[:mask+1] {
		positions[bucket] = total
		total += count
	}
	for _, source := range sources {
		s.visitChunks(source, func(chunk []sstable.Entry) {
			for _, entry := range chunk {
				position := &positions[entry.Hash>>shift&mask]
				target[*position] = entry
				*position++
			}
		})
	}
	return positions[:mask+1]
}

// visitParts fills target with sources, and visits parts of it with ascending, disjoint ranges of hashes up to maxHash.
// visit may overwrite sources.
func (s *Sorter) visitParts(sources [][]sstable.Entry, target []sstable.Entry, maxHash uint64, visit func(part []sstable.Entry) error) error {
	radixBits := min(bits.Len(uint(len(target)>>partBits)), maxRadixBits)
	start := uint32(0)
	for _, end := range s.distribute(sources, target, bits.Len64(maxHash), radixBits, new(bucketEnds)) {
		if end > start {
			if err := visit(target[start:end]); err != nil {
				return err
			}
		}
		start = end
	}
	return nil
}

// sortEntries is a radix sort that starts at the highest bit in which the hashes differ.
func (s *Sorter) sortEntries(entries, scratch []sstable.Entry) {
	var differentBits uint64
	for _, entry := range entries {
		differentBits |= entry.Hash ^ entries[0].Hash
	}
	if differentBits == 0 {
		s.countVisits(len(entries))
		slices.SortFunc(entries, compareEntries)
		return
	}
	start := uint32(0)
	for _, end := range s.distribute([][]sstable.Entry{entries}, scratch, bits.Len64(differentBits), min(bits.Len(uint(len(entries)))+1, maxRadixBits), new(bucketEnds)) {
		if end-start > maxInsertionSortCount {
			s.sortEntries(scratch[start:end], entries)
		}
		start = end
	}
	// An insertion sort copies the entries back, and orders the small buckets.
	for i, entry := range scratch[:len(entries)] {
		for ; i > 0 && entry.IsBefore(entries[i-1]); i-- {
			entries[i] = entries[i-1]
		}
		entries[i] = entry
	}
}
