package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"heathmoor.example/checkoutdb/internal/codec"
)

const maxInsertionSortCount = 24

// sortItem caches 8 bytes of a record's key, so that a radix pass does not touch the arena.
type sortItem struct {
	word    uint64
	offset  uint32
	keySize uint32
}

// sorter keeps its memory between sorts.
type sorter struct{ memory []sortItem }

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
		s.memory = allocateSlice[sortItem](3 * len(offsets))
	}
	items := s.memory[:len(offsets)]
	for i, offset := range offsets {
		items[i].offset = offset
	}
	depth := findCommonPrefixSize(data, offsets)
	loadWords(data, items, depth)
	sortItems(data, items, s.memory[len(offsets):], depth)
	offsets = offsets[:0]
	for _, item := range items {
		if item.keySize != supersededKeySize {
			offsets = append(offsets, item.offset)
		}
	}
	return offsets
}

// supersededKeySize marks an item whose key has a later record.
const supersededKeySize = 1 << 31

func isStrictlyAscending(data arena, offsets []uint32) bool {
	for i := 1; i < len(offsets); i++ {
		if bytes.Compare(data.getKey(offsets[i-1]), data.getKey(offsets[i])) >= 0 {
			return false
		}
	}
	return true
}

// findCommonPrefixSize reads the arena in order. Without it, a later pass would read it in the order of the keys.
func findCommonPrefixSize(data arena, offsets []uint32) int {
	prefix := data.getKey(offsets[0])
	for i := 1; i < len(offsets) && len(prefix) > 0; i++ {
		if key := data.getKey(offsets[i]); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:codec.CountCommonBytes(key, prefix)]
		}
	}
	return len(prefix)
}

// loadWords caches the key bytes from depth on, padded with zeros.
func loadWords(data arena, items []sortItem, depth int) {
	for i := range items {
		key := data.getKey(items[i].offset)
		items[i].keySize = uint32(len(key))
		if len(key) >= depth+8 {
			items[i].word = binary.BigEndian.Uint64(key[depth:])
		} else {
			items[i].word = 0
			for j, digit := range key[min(depth, len(key)):] {
				items[i].word |= uint64(digit) << (56 - 8*j)
			}
		}
	}
}

// sortItems is a stable sort of items whose keys agree before depth.
func sortItems(data arena, items, scratch []sortItem, depth int) {
	sortByWord(items, scratch)
	prefetched := 1
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for ; prefetched < min(start+prefetchCount, len(items)); prefetched++ {
			if items[prefetched-1].word == items[prefetched].word {
				data.prefetchRecord(items[prefetched-1].offset)
				data.prefetchRecord(items[prefetched].offset)
			}
		}
		for end < len(items) && items[end].word == items[start].word {
			end++
		}
		if end > start+1 {
			sortEqualWords(data, items[start:end], scratch, depth)
		}
	}
}

// sortByWord is a stable most-significant-digit radix sort.
func sortByWord(items, scratch []sortItem) {
	if len(items) <= maxInsertionSortCount {
		sortFewItems(items)
		return
	}
	var differingBits uint64
	for i := range items {
		differingBits |= items[i].word ^ items[0].word
	}
	if differingBits == 0 {
		return
	}
	shift := max(bits.Len64(differingBits)-8, 0)
	var ends [256]uint32
	for i := range items {
		ends[byte(items[i].word>>shift)]++
	}
	start := uint32(0)
	for digit, count := range &ends {
		ends[digit], start = start, start+count
	}
	for _, item := range items {
		end := &ends[byte(item.word>>shift)]
		scratch[*end] = item
		*end++
	}
	copy(items, scratch)
	start = 0
	for _, end := range &ends {
		if end > start+1 {
			sortByWord(items[start:end], scratch)
		}
		start = end
	}
}

func sortFewItems(items []sortItem) {
	for i := 1; i < len(items); i++ {
		item, j := items[i], i
		for ; j > 0 && items[j-1].word > item.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = item
	}
}

func sortEqualWords(data arena, items, scratch []sortItem, depth int) {
	depth += 8
	if slices.ContainsFunc(items, func(item sortItem) bool { return int(item.keySize) > depth }) {
		loadWords(data, items, depth)
		sortItems(data, items, scratch, depth)
		return
	}
	// The keys differ at most in their number of trailing zero bytes.
	slices.SortStableFunc(items, func(a, b sortItem) int { return cmp.Compare(a.keySize, b.keySize) })
	for i := range len(items) - 1 {
		if items[i].keySize == items[i+1].keySize {
			items[i].keySize = supersededKeySize
		}
	}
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
