package memtable

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const abbreviationSize = 8

// alphabets has an element for each value of each byte of an abbreviation, from the least significant one.
type alphabets [abbreviationSize][256]uint64

// rankKeys sets the Hash of each entry, whose Suffix is a row's offset, to a number up to maxHash that sorts as the key's
// abbreviation does. isExact means that only equal keys have equal numbers.
//
// A digit or a letter uses few values of its byte, which would leave most buckets of a radix sort empty. So each byte
// becomes its rank among the values at its position, and these ranks are the digits of a mixed-radix number.
func (s *Sorter) rankKeys(v *View, entries []sstable.Entry) (maxHash uint64, isExact bool) {
	var weights alphabets
	isExact = s.abbreviateKeys(v, entries, &weights)
	weight := uint64(1)
	for position := range weights {
		rank := uint64(0)
		for value, isUsed := range &weights[position] {
			weights[position][value] = rank * weight
			rank += isUsed
		}
		weight *= rank
	}
	s.visitChunks(entries, func(chunk []sstable.Entry) {
		for i := range chunk {
			a := chunk[i].Hash
			chunk[i].Hash = weights[0][byte(a)] + weights[1][byte(a>>8)] + weights[2][byte(a>>16)] + weights[3][byte(a>>24)] +
				weights[4][byte(a>>32)] + weights[5][byte(a>>40)] + weights[6][byte(a>>48)] + weights[7][byte(a>>56)]
		}
	})
	return weight - 1, isExact
}

// abbreviateKeys sets each Hash to the bytes that follow the prefix that all keys share, and their elements of used to 1.
func (s *Sorter) abbreviateKeys(v *View, entries []sstable.Entry, used *alphabets) (isExact bool) {
	prefix := v.getKeyAt(uint32(entries[0].Suffix))
	// A sample nearly always gives the prefix, which saves a pass over the rows.
	for i := len(entries) - 1; i > 0; i -= len(entries)/64 + 1 {
		prefix = prefix[:codec.CountCommonBytes(prefix, v.getKeyAt(uint32(entries[i].Suffix)))]
	}
	var minSize, maxSize int
	var hasFinalZero bool
	for prefixSize := -1; prefixSize != len(prefix); {
		prefixSize, minSize, maxSize, hasFinalZero, *used = len(prefix), len(v.data), 0, false, alphabets{}
		for i := range entries {
			if i%yieldCount == yieldCount-1 {
				s.countVisits(yieldCount)
			}
			cpucache.PrefetchValue(&v.data[entries[min(i+prefetchDistance, len(entries)-1)].Suffix])
			key := v.getKeyAt(uint32(entries[i].Suffix))
			if len(key) < len(prefix) || string(key[:len(prefix)]) != string(prefix) {
				prefix = prefix[:codec.CountCommonBytes(prefix, key)]
			}
			minSize, maxSize = min(minSize, len(key)), max(maxSize, len(key))
			hasFinalZero = hasFinalZero || len(key) > 0 && key[len(key)-1] == 0
			a := sstable.AbbreviateSuffix(key, len(prefix))
			entries[i].Hash = a
			used[0][byte(a)], used[1][byte(a>>8)], used[2][byte(a>>16)], used[3][byte(a>>24)] = 1, 1, 1, 1
			used[4][byte(a>>32)], used[5][byte(a>>40)], used[6][byte(a>>48)], used[7][byte(a>>56)] = 1, 1, 1, 1
		}
	}
	// An abbreviation is padded with zeros.
	return maxSize <= len(prefix)+abbreviationSize && (minSize == maxSize || !hasFinalZero)
}
