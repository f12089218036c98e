package sstable

import (
	"bytes"
	"encoding/binary"
	"sort"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// blockHandle locates a block, with its checksum. keyEnd is the end of its last key in index.keys.
type blockHandle struct {
	offset       int64
	size, keyEnd uint32
}

// partition is a series of blocks and the filter that follows them.
type partition struct {
	lastKey      []byte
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
	// lastHashes has the hash in each partition's lastKey, in a file of entries.
	lastHashes []uint64
	lineCount  int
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
	return sort.Search(len(x.blocks), func(block int) bool { return bytes.Compare(x.getLastKey(block), key) >= 0 })
}

// decodeIndex reads the dictionary, and then for each partition its blocks' sizes and last keys, a zero, and its line count.
func decodeIndex(encoded []byte) (*index, error) {
	reader := codec.NewReader(encoded)
	x := &index{keys: make([]byte, 0, len(encoded))}
	for range reader.ReadCount() {
		x.dictionary = append(x.dictionary, string(reader.ReadBytes()))
	}
	for offset := int64(0); reader.HasMore(); {
		var lastKey []byte
		for size := reader.ReadUint(); size > 0; size = reader.ReadUint() {
			x.keys = append(x.keys, reader.ReadBytes()...)
			x.blocks = append(x.blocks, blockHandle{offset, uint32(size), uint32(len(x.keys))})
			lastKey = x.getLastKey(len(x.blocks) - 1)
			offset += int64(size)
		}
		lineCount := int(reader.ReadUint())
		x.partitions = append(x.partitions, partition{lastKey, len(x.blocks), offset, x.lineCount, lineCount})
		if x.dictionary != nil && reader.Err() == nil {
			x.lastHashes = append(x.lastHashes, binary.BigEndian.Uint64(lastKey))
		}
		x.lineCount += lineCount
		offset += int64(lineCount) * lineSize
	}
	return x, reader.Err()
}
