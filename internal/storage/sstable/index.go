package sstable

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const (
	blockGroupSize        = 32
	partitionFractionBits = 16
)

// blockHandle locates a block, with its checksum. keyEnd is the end of its last key in index.keys.
type blockHandle struct {
	offset       int64
	size, keyEnd uint32
}

// partition is a series of blocks and the filter that follows them.
type partition struct {
	endBlock     int
	filterOffset int64
	// firstLine counts the filter lines of the earlier partitions.
	firstLine, lineCount int
}

// index is the part of a file that is always in memory.
type index struct {
	dictionary Dictionary
	keys       []byte
	blocks     []blockHandle
	partitions []partition
	lineCount  int
	// partitionsPerHash is the number of full partitions that all 2^64 hashes make, with partitionFractionBits.
	partitionsPerHash uint64
	// A search compares abbreviations of the last keys, which are dense, before any key. They omit the shared prefix.
	prefix                                     []byte
	blockAbbreviations, partitionAbbreviations []uint64
	// groupAbbreviations has the last of each blockGroupSize blockAbbreviations, and stays in the processor's cache.
	groupAbbreviations []uint64
}

func (x *index) getLastKey(block int) []byte {
	start := uint32(0)
	if block > 0 {
		start = x.blocks[block-1].keyEnd
	}
	return x.keys[start:x.blocks[block].keyEnd]
}

// findBlock returns the first block with a key of at least key, or the number of blocks.
func (x *index) findBlock(key []byte) int {
	if len(x.blocks) == 0 {
		return 0
	}
	abbreviation := x.abbreviateKey(key)
	first := blockGroupSize * searchAbbreviations(x.groupAbbreviations, abbreviation)
	for first < len(x.blocks) && x.blockAbbreviations[first] < abbreviation {
		first++
	}
	return skipTies(x.blockAbbreviations, first, abbreviation, func(block int) bool { return bytes.Compare(x.getLastKey(block), key) < 0 })
}

// findPartition returns the only partition that can have key.
func (x *index) findPartition(key []byte) *partition {
	abbreviation := x.abbreviateKey(key)
	first := searchAbbreviations(x.partitionAbbreviations, abbreviation)
	first = skipTies(x.partitionAbbreviations, first, abbreviation, func(i int) bool { return bytes.Compare(x.getLastKey(x.partitions[i].endBlock-1), key) < 0 })
	return &x.partitions[min(first, len(x.partitions)-1)]
}

// searchAbbreviations returns the index of the first value that is at least target, or else the last index.
func searchAbbreviations(sorted []uint64, target uint64) (first int) {
	for count := len(sorted); count > 1; count -= count / 2 {
		_, isBefore := bits.Sub64(sorted[first+count/2-1], target, 0) // A branch could not be predicted.
		first += count / 2 & -int(isBefore)
	}
	return first
}

// skipTies advances first past the values that equal target and whose keys are before the one that is sought.
func skipTies(sorted []uint64, first int, target uint64, isBefore func(int) bool) int {
	if first == len(sorted) || sorted[first] != target {
		return first
	}
	return first + sort.Search(len(sorted)-first, func(i int) bool { return sorted[first+i] != target || !isBefore(first+i) })
}

// decodeIndex reads the dictionary, and then for each partition its blocks' sizes and last keys, a zero, and its line count.
func decodeIndex(encoded []byte) (*index, error) {
	reader := codec.NewReader(encoded)
	x := &index{keys: make([]byte, 0, len(encoded))}
	for range reader.ReadCount() {
		x.dictionary = append(x.dictionary, string(reader.ReadBytes()))
	}
	for offset := int64(0); reader.HasMore(); {
		for size := reader.ReadUint(); size > 0; size = reader.ReadUint() {
			x.keys = append(x.keys, reader.ReadBytes()...)
			x.blocks = append(x.blocks, blockHandle{offset, uint32(size), uint32(len(x.keys))})
			offset += int64(size)
		}
		lineCount := int(reader.ReadUint())
		x.partitions = append(x.partitions, partition{len(x.blocks), offset, x.lineCount, lineCount})
		x.lineCount += lineCount
		offset += int64(lineCount) * lineSize
	}
	if reader.Err() != nil || len(x.blocks) == 0 {
		return nil, codec.ErrMalformed
	}
	x.abbreviateKeys()
	x.partitionsPerHash = uint64(x.lineCount) << partitionFractionBits / uint64(max(x.partitions[0].lineCount, 1))
	return x, nil
}

func (x *index) abbreviateKeys() {
	if x.dictionary == nil && len(x.blocks) > 0 { // An entry's abbreviation must be its hash.
		first := x.getLastKey(0)
		x.prefix = bytes.Clone(first[:codec.CountCommonBytes(first, x.getLastKey(len(x.blocks)-1))])
	}
	x.blockAbbreviations = make([]uint64, len(x.blocks))
	for block := range x.blocks {
		x.blockAbbreviations[block] = x.abbreviateKey(x.getLastKey(block))
	}
	for group := range slices.Chunk(x.blockAbbreviations, blockGroupSize) {
		x.groupAbbreviations = append(x.groupAbbreviations, group[len(group)-1])
	}
	for _, p := range x.partitions {
		x.partitionAbbreviations = append(x.partitionAbbreviations, x.blockAbbreviations[p.endBlock-1])
	}
}

// abbreviateKey never reverses the order of two keys.
func (x *index) abbreviateKey(key []byte) uint64 {
	switch {
	case bytes.HasPrefix(key, x.prefix):
		return AbbreviateSuffix(key, len(x.prefix))
	case bytes.Compare(key, x.prefix) < 0:
		return 0
	default:
		return math.MaxUint64
	}
}

// AbbreviateSuffix returns the 8 bytes of key from start on, padded with zeros.
func AbbreviateSuffix(key []byte, start int) (abbreviation uint64) {
	if len(key) >= 8 {
		position := min(start, len(key)-8)
		return binary.BigEndian.Uint64(key[position:]) << (8 * uint(start-position))
	}
	for i, value := range key[start:] {
		abbreviation |= uint64(value) << (56 - 8*i)
	}
	return abbreviation
}
