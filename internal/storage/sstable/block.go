package sstable

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// A block of rows has the rows, the offset of every restartInterval-th row, and the number of those offsets. A row is
// the size of the prefix that its key shares with the previous one, the sizes of the key's rest and of the value, that
// rest, and the value. A row at a restart offset shares nothing.
const restartInterval = 16

// The byte before the checksum of a block of rows.
const (
	noCompression = iota
	s2Compression
)

type blockBuilder struct {
	data, restarts []byte
	rowCount       int
}

func (b *blockBuilder) addRow(sharedSize int, key, value []byte) {
	if b.rowCount%restartInterval == 0 {
		b.restarts = binary.LittleEndian.AppendUint32(b.restarts, uint32(len(b.data)))
		sharedSize = 0
	}
	b.rowCount++
	b.data = appendRow(b.data, sharedSize, key, value)
}

func appendRow(data []byte, sharedSize int, key, value []byte) []byte {
	rest := key[sharedSize:]
	if sharedSize|len(rest)|len(value) < 0x80 {
		data = append(data, byte(sharedSize), byte(len(rest)), byte(len(value)))
	} else {
		data = codec.AppendUint(codec.AppendUint(codec.AppendUint(data, uint64(sharedSize)), uint64(len(rest))), uint64(len(value)))
	}
	return append(append(data, rest...), value...)
}

// finishBlock returns the block, which is valid until the next row is added.
func (b *blockBuilder) finishBlock() []byte {
	block := binary.LittleEndian.AppendUint32(append(b.data, b.restarts...), uint32(len(b.restarts)/4))
	b.data, b.restarts, b.rowCount = block[:0], b.restarts[:0], 0
	return block
}

func splitBlock(block []byte) (rows, restarts []byte) {
	end := len(block) - 4
	start := end - 4*int(binary.LittleEndian.Uint32(block[end:]))
	return block[:start], block[start:end]
}

// decodeRow returns the row at offset and the offset of the next one.
func decodeRow(rows []byte, offset int) (sharedSize int, keyRest, value []byte, nextOffset int) {
	sharedSize, restSize, valueSize := int(rows[offset]), int(rows[offset+1]), int(rows[offset+2])
	start := offset + 3
	if sharedSize|restSize|valueSize >= 0x80 {
		reader := codec.NewReader(rows[offset:])
		sharedSize, restSize, valueSize = int(reader.ReadUint()), int(reader.ReadUint()), int(reader.ReadUint())
		start = len(rows) - len(reader.PeekRest())
	}
	keyEnd, end := start+restSize, start+restSize+valueSize
	return sharedSize, rows[start:keyEnd], rows[keyEnd:end:end], end
}
