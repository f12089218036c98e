package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	// maxComparedCount and minRadixCount are the item counts that divide the three methods of sorting.
	maxComparedCount = 8
	minRadixCount    = 512
	digitBits        = 11
	// typicalKeyRecordSize covers a record of an index table.
	typicalKeyRecordSize = 24
	// supersededItem replaces an item whose key has a later record.
	supersededItem = ^uint64(0)
)

// sorter keeps its memory between sorts. An item is a 32-bit rank above a record's offset. A lower rank means a lower key.
type sorter struct{ memory []uint64 }

func (s *sorter) free() {
	freeSlice(s.memory)
	s.memory = nil
}

func sortOffsetsOnce(data arena, offsets []uint32) []uint32 {
	var s sorter
	defer s.free()
	return s.sortOffsets(data, offsets)
}

// sortOffsets sorts offsets, which must be in write order, by key. It keeps only the last record of each key.
func (s *sorter) sortOffsets(data arena, offsets []uint32) []uint32 {
	if isStrictlyAscending(data, offsets) {
		return offsets
	}
	if len(s.memory) < 2*len(offsets) {
		s.free()
		s.memory = allocateSlice[uint64](3 * len(offsets))
	}
	items := s.memory[:len(offsets)]
	for i, offset := range offsets {
		items[i] = uint64(offset)
	}
	sortItems(data, items, s.memory[len(offsets):])
	offsets = offsets[:0]
	for _, item := range items {
		if item != supersededItem {
			offsets = append(offsets, uint32(item))
		}
	}
	return offsets
}

func isStrictlyAscending(data arena, offsets []uint32) bool {
	for i := 1; i < len(offsets); i++ {
		if bytes.Compare(data.getKey(offsets[i-1]), data.getKey(offsets[i])) >= 0 {
			return false
		}
	}
	return true
}

// sortItems requires items in write order. It sorts them by rank, and then each run of equal ranks by itself.
func sortItems(data arena, items, scratch []uint64) {
	rankBits := 0
	if len(items) > maxComparedCount {
		rankBits = assignRanks(data, items, scratch[:len(items)])
	}
	if rankBits == 0 {
		sortByComparison(data, items)
		return
	}
	sortByRank(items, scratch[:len(items)], rankBits)
	prefetched := 1
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for prefetched = max(prefetched, start+1); prefetched < min(start+prefetchCount, len(items)); prefetched++ {
			if items[prefetched-1]>>32 == items[prefetched]>>32 {
				data.prefetchRecord(uint32(items[prefetched-1]), typicalKeyRecordSize)
				data.prefetchRecord(uint32(items[prefetched]), typicalKeyRecordSize)
			}
		}
		for end < len(items) && items[end]>>32 == items[start]>>32 {
			end++
		}
		if end > start+1 {
			sortItems(data, items[start:end], scratch)
		}
	}
}

func sortByComparison(data arena, items []uint64) {
	compareKeys := func(a, b uint64) int { return bytes.Compare(data.getKey(uint32(a)), data.getKey(uint32(b))) }
	slices.SortStableFunc(items, compareKeys)
	for i := range len(items) - 1 {
		if compareKeys(items[i], items[i+1]) == 0 {
			items[i] = supersededItem
		}
	}
}

// loadWords sets words to the 8 bytes, padded with zeros, that follow the common prefix of the keys.
func loadWords(data arena, items, words []uint64) {
	// The first and the last key usually determine the prefix, which saves a pass over the arena.
	firstKey := data.getKey(uint32(items[0]))
	prefixSize := codec.CountCommonBytes(firstKey, data.getKey(uint32(items[len(items)-1])))
	for depth := -1; depth != prefixSize; {
		depth = prefixSize
		for i, item := range items {
			data.prefetchRecord(uint32(items[min(i+prefetchCount, len(items)-1)]), recordHeaderSize)
			key := data.getKey(uint32(item))
			if prefixSize > 0 {
				prefixSize = min(prefixSize, codec.CountCommonBytes(key, firstKey))
			}
			words[i] = loadWord(key[min(depth, len(key)):], key)
		}
	}
}

// loadWord returns the first 8 bytes of suffix, which ends key, padded with zeros.
func loadWord(suffix, key []byte) (word uint64) {
	switch {
	case len(suffix) >= 8:
		return binary.BigEndian.Uint64(suffix)
	case len(key) >= 8:
		return binary.BigEndian.Uint64(key[len(key)-8:]) << (64 - 8*len(suffix))
	}
	for i, digit := range suffix {
		word |= uint64(digit) << (56 - 8*i)
	}
	return word
}

// assignRanks packs the leading bits in which the keys differ, so that a decimal digit takes only 4 bits of a rank.
// It returns the number of bits in use, which is 0 if it could not distinguish any keys.
func assignRanks(data arena, items, words []uint64) (rankBits int) {
	loadWords(data, items, words)
	var differingBits uint64
	for _, word := range words {
		differingBits |= word ^ words[0]
	}
	type bitField struct {
		shift, size int
		mask        uint64
	}
	fields := make([]bitField, 0, 32)
	for differingBits != 0 && rankBits < 32 {
		skipped := bits.LeadingZeros64(differingBits)
		size := min(bits.LeadingZeros64(^(differingBits << skipped)), 32-rankBits)
		field := bitField{64 - skipped - size, size, 1<<size - 1}
		fields, differingBits, rankBits = append(fields, field), differingBits&^(field.mask<<field.shift), rankBits+size
	}
	for i, word := range words {
		var rank uint64
		for _, field := range fields {
			rank = rank<<(field.size&63) | word>>(field.shift&63)&field.mask
		}
		items[i] = rank<<32 | uint64(uint32(items[i]))
	}
	return rankBits
}

// sortByRank keeps items of equal rank in write order.
func sortByRank(items, scratch []uint64, rankBits int) {
	if len(items) < minRadixCount {
		slices.Sort(items)
		return
	}
	source, target := items, scratch
	for shift := 32; shift < 32+rankBits; shift += digitBits {
		var ends [1 << digitBits]uint32
		for _, item := range source {
			ends[item>>(shift&63)%(1<<digitBits)]++
		}
		start := uint32(0)
		for digit, count := range &ends {
			ends[digit], start = start, start+count
		}
		for _, item := range source {
			end := &ends[item>>(shift&63)%(1<<digitBits)]
			target[*end] = item
			*end++
		}
		source, target = target, source
	}
	copy(items, source)
}

// searchOffsets returns the index of the first of the sorted offsets whose key is at least key.
func searchOffsets(data arena, offsets []uint32, key []byte) int {
	if len(offsets) == 0 || bytes.Compare(data.getKey(offsets[0]), key) >= 0 {
		return 0
	}
	return sort.Search(len(offsets), func(i int) bool { return bytes.Compare(data.getKey(offsets[i]), key) >= 0 })
}

// mergeOffsets merges newer, which is in write order, into sorted. It moves only the tail above newer's smallest key.
func mergeOffsets(data arena, sorted, newer []uint32) []uint32 {
	newer = sortOffsetsOnce(data, newer)
	if len(sorted) == 0 {
		return append(sorted, newer...)
	}
	// sorted[:unmergedCount] is unmerged and sorted[mergedStart:] is merged.
	unmergedCount := len(sorted)
	sorted = append(sorted, newer...)
	mergedStart := len(sorted)
	for _, offset := range slices.Backward(newer) {
		key := data.getKey(offset)
		distance := 1
		for distance <= unmergedCount && bytes.Compare(data.getKey(sorted[unmergedCount-distance]), key) >= 0 {
			distance *= 4
		}
		low := max(unmergedCount-distance+1, 0)
		index := low + searchOffsets(data, sorted[low:unmergedCount], key)
		greater := sorted[index:unmergedCount]
		if len(greater) > 0 && bytes.Equal(data.getKey(greater[0]), key) {
			greater = greater[1:]
		}
		mergedStart -= len(greater) + 1
		copy(sorted[mergedStart+1:], greater)
		sorted[mergedStart], unmergedCount = offset, index
	}
	return slices.Delete(sorted, unmergedCount, mergedStart)
}
