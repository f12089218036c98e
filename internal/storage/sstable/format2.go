package sstable

import (
	"encoding/binary"
	"math/bits"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Format 2 differs in the blocks of index tables and in the bits of filters. A merge or a repair converts a file.

// decodeFormat2Entries reads a block in which an entry is its Hash and the bytes of its Suffix that d needs.
// The last read extends into the checksum.
func (d Dictionary) decodeFormat2Entries(entries []Entry, block []byte) []Entry {
	suffixSize := 4 + (bits.Len(uint(len(d)-1))+7)/8
	for entries = entries[:0]; len(block) > checksumSize; block = block[state.HashSize+suffixSize:] {
		entries = append(entries, Entry{binary.LittleEndian.Uint64(block), readField(block[state.HashSize:], 0, 1<<(8*suffixSize)-1)})
	}
	return entries
}

func format2LineContains(line *filterLine, hash uint64) bool {
	const lineBitCount = 8 * (lineSize - checksumSize)
	isSet := byte(1)
	for range 8 {
		hash *= 0xd6e8feb86659fd93
		bit := hash >> 32 * lineBitCount >> 32
		isSet &= line[bit/8%lineSize] >> (bit % 8)
	}
	return isSet != 0
}
