package sstable

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// From cluster version 2, a block of records consists of chunks, and a lookup decompresses only one of them
// (journal/decisions/performance/record-chunks.md). The block has a row for each chunk: its last key, and its compressed
// contents. Those are the number of rows, the first byte of each value's size, and the rows, filtered by filterRow.
// A chunk's first key shares its prefix with the previous chunk's last key.
const chunkSize = 2 << 10

// isChunked takes the contents of a block with s2Compression. The first row of a block of chunks shares nothing, so
// it starts with a zero, which an S2 decoder refuses. A release without chunks therefore cannot misread one.
func isChunked(contents []byte) bool { return contents[0] == 0 }

// rowFilter replaces what differs between all consecutive records by what rarely does, which lengthens the compressor's
// matches: the last byte of the key and the first word of the value become differences from the previous row.
type rowFilter struct {
	keyByte   byte
	valueWord uint64
}

// filterRow changes a row in place.
func (f *rowFilter) filterRow(keyRest, value []byte) {
	if last := len(keyRest) - 1; last >= 0 {
		keyRest[last], f.keyByte = keyRest[last]-f.keyByte, keyRest[last]
	}
	if len(value) >= wordSize {
		word := binary.LittleEndian.Uint64(value)
		binary.LittleEndian.PutUint64(value, word-f.valueWord)
		f.valueWord = word
	}
}

// restoreRow reverses filterRow.
func (f *rowFilter) restoreRow(keyRest, value []byte) {
	if last := len(keyRest) - 1; last >= 0 {
		f.keyByte += keyRest[last]
		keyRest[last] = f.keyByte
	}
	if len(value) >= wordSize {
		f.valueWord += binary.LittleEndian.Uint64(value)
		binary.LittleEndian.PutUint64(value, f.valueWord)
	}
}

// findValueSize returns the offset of the value's size in the row at offset.
func findValueSize(rows []byte, offset int) int {
	for range 2 {
		for rows[offset] >= 0x80 {
			offset++
		}
		offset++
	}
	return offset
}

// chunkBuilder is blockBuilder for a block of chunks.
type chunkBuilder struct {
	// block has the finished chunks, whose rows take finishedSize bytes uncompressed and end with lastChunkKey.
	block, lastChunkKey []byte
	finishedSize        int

	rows, sizeBytes      []byte
	filter               rowFilter
	contents, compressed []byte
}

// getSize returns the uncompressed size of the block's rows.
func (b *chunkBuilder) getSize() int { return b.finishedSize + len(b.rows) }

func (b *chunkBuilder) addRow(sharedSize int, key, value []byte) {
	if b.getSize() == 0 {
		sharedSize = 0
	}
	rows := appendRow(b.rows, sharedSize, key, value)
	sizeOffset, valueOffset := findValueSize(rows, len(b.rows)), len(rows)-len(value)
	b.rows, b.sizeBytes, rows[sizeOffset] = rows, append(b.sizeBytes, rows[sizeOffset]), 0
	b.filter.filterRow(rows[valueOffset-(len(key)-sharedSize):valueOffset], rows[valueOffset:])
	if len(rows) >= chunkSize {
		b.finishChunk(key)
	}
}

func (b *chunkBuilder) finishChunk(lastKey []byte) {
	b.contents = append(codec.AppendBytes(b.contents[:0], b.sizeBytes), b.rows...)
	b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], b.contents)
	b.block = appendRow(b.block, codec.CountCommonBytes(lastKey, b.lastChunkKey), lastKey, b.compressed)
	b.lastChunkKey, b.finishedSize = append(b.lastChunkKey[:0], lastKey...), b.getSize()
	b.rows, b.sizeBytes, b.filter = b.rows[:0], b.sizeBytes[:0], rowFilter{}
}

// finishBlock returns the block with its compression byte, which is valid until the next row is added.
func (b *chunkBuilder) finishBlock(lastKey []byte) []byte {
	if len(b.rows) > 0 {
		b.finishChunk(lastKey)
	}
	block := slices.Grow(append(b.block, s2Compression), checksumSize)
	b.block, b.lastChunkKey, b.finishedSize = block[:0], b.lastChunkKey[:0], 0
	return block
}

// restoreChunk returns the rows of a decompressed chunk, which it changes.
func restoreChunk(contents []byte) (rows []byte) {
	rowCount, countSize := binary.Uvarint(contents)
	sizeBytes, rows := contents[countSize:][:rowCount], contents[countSize:][rowCount:]
	var filter rowFilter
	offset := 0
	for _, sizeByte := range sizeBytes {
		rows[findValueSize(rows, offset)] = sizeByte
		_, keyRest, value, nextOffset := decodeRow(rows, offset)
		filter.restoreRow(keyRest, value)
		offset = nextOffset
	}
	return rows
}
