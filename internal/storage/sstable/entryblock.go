package sstable

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A block of entries has a header and two columns of fixed-width bit fields. The first has each entry's Suffix minus the
// lowest one, above a bit that is set if its Hash exceeds the previous entry's. The second has those increments.
// The header is the first Hash, the lowest Suffix, the number of entries, and the widths of the columns.
const (
	entryHeaderSize    = 8 + 8 + 2 + 1 + 1
	maxBlockEntryCount = 512
	// wordSize zero bytes end the block, so each field is read as one word.
	wordSize = 8
)

// getFieldWidth returns 64 for a field that one word might not hold at another bit offset than 0.
func getFieldWidth(maxValue uint64) uint {
	if width := uint(bits.Len64(maxValue)); width <= 56 {
		return width
	}
	return 64
}

// appendColumn requires that values fit in width bits.
func appendColumn(block []byte, values []uint64, width uint) []byte {
	position, end := len(block), len(block)+getColumnSize(len(values), width)
	block = slices.Grow(block, end-position+wordSize)[:end+wordSize]
	var word uint64
	var usedBitCount uint
	for _, value := range values {
		word |= value << (usedBitCount & 7)
		binary.LittleEndian.PutUint64(block[position:], word)
		usedBitCount += width
		position += int(usedBitCount / 8)
		word, usedBitCount = word>>(usedBitCount&^7), usedBitCount&7
	}
	return block[:end]
}

func getColumnSize(valueCount int, width uint) int { return (valueCount*int(width) + 7) / 8 }

func readField(column []byte, bitOffset uint, mask uint64) uint64 {
	return binary.LittleEndian.Uint64(column[bitOffset/8:]) >> (bitOffset & 7) & mask
}

// appendEntryBlock encodes 1 to maxBlockEntryCount ascending entries.
func appendEntryBlock(block []byte, entries []Entry) []byte {
	var suffixes, increments [maxBlockEntryCount]uint64
	minSuffix := uint64(math.MaxUint64)
	for _, entry := range entries {
		minSuffix = min(minSuffix, entry.Suffix)
	}
	var suffixBits, incrementBits, incrementCount uint64
	hash := entries[0].Hash
	for i, entry := range entries {
		increment := entry.Hash - hash
		isNewHash := (increment | -increment) >> 63 // A branch could not be predicted.
		suffixes[i], increments[incrementCount] = (entry.Suffix-minSuffix)<<1|isNewHash, increment
		suffixBits, incrementBits = suffixBits|suffixes[i], incrementBits|increment
		hash, incrementCount = entry.Hash, incrementCount+isNewHash
	}
	suffixWidth, incrementWidth := getFieldWidth(suffixBits), getFieldWidth(incrementBits)
	block = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(block, entries[0].Hash), minSuffix)
	block = append(binary.LittleEndian.AppendUint16(block, uint16(len(entries))), byte(suffixWidth), byte(incrementWidth))
	block = appendColumn(appendColumn(block, suffixes[:len(entries)], suffixWidth), increments[:incrementCount], incrementWidth)
	return append(block, make([]byte, wordSize)...)
}

// decodeEntries replaces the contents of entries by those of a block, which includes its checksum.
func (f *File) decodeEntries(entries []Entry, block []byte) []Entry {
	if f.IsFormat2 {
		return f.index.dictionary.decodeFormat2Entries(entries, block)
	}
	decoder := newEntryDecoder(block)
	return decoder.decodeEntries(entries, maxBlockEntryCount)
}

// entryDecoder reads the entries of a block in order.
type entryDecoder struct {
	suffixes, increments        []byte
	suffixWidth, incrementWidth uint
	minSuffix                   uint64
	// The offsets, in bits, are those of the next entry, and hash is that of the previous one.
	suffixOffset, incrementOffset uint
	hash                          uint64
	remainingCount                int
}

func newEntryDecoder(block []byte) entryDecoder {
	count, suffixWidth, suffixes := int(binary.LittleEndian.Uint16(block[16:])), uint(block[18]), block[entryHeaderSize:]
	return entryDecoder{
		suffixes: suffixes, increments: suffixes[getColumnSize(count, suffixWidth):], suffixWidth: suffixWidth, incrementWidth: uint(block[19]),
		minSuffix: binary.LittleEndian.Uint64(block[8:]), hash: binary.LittleEndian.Uint64(block), remainingCount: count,
	}
}

// skipHashesBelow skips the entries whose Hash is less than minHash.
func (d *entryDecoder) skipHashesBelow(minHash uint64) {
	suffixes, increments, suffixWidth, incrementWidth := d.suffixes, d.increments, d.suffixWidth, d.incrementWidth
	hash, suffixOffset, incrementOffset, count := d.hash, d.suffixOffset, d.incrementOffset, d.remainingCount
	// A block of one entry, or of equal entries, has suffixes without any bit.
	flagMask, incrementMask := min(uint64(suffixWidth), 1), uint64(1)<<incrementWidth-1
	for ; count > 0; count-- {
		newHashMask := -(uint64(suffixes[suffixOffset/8]>>(suffixOffset&7)) & flagMask)
		nextHash := hash + readField(increments, incrementOffset, incrementMask&newHashMask)
		if nextHash >= minHash {
			break
		}
		hash, suffixOffset, incrementOffset = nextHash, suffixOffset+suffixWidth, incrementOffset+incrementWidth&uint(newHashMask)
	}
	d.hash, d.suffixOffset, d.incrementOffset, d.remainingCount = hash, suffixOffset, incrementOffset, count
}

// decodeEntries replaces the contents of entries by up to maxCount further entries.
func (d *entryDecoder) decodeEntries(entries []Entry, maxCount int) []Entry {
	suffixes, increments, suffixWidth, incrementWidth := d.suffixes, d.increments, d.suffixWidth, d.incrementWidth
	hash, minSuffix, suffixOffset, incrementOffset, count := d.hash, d.minSuffix, d.suffixOffset, d.incrementOffset, min(maxCount, d.remainingCount)
	suffixMask, incrementMask := uint64(1)<<suffixWidth-1, uint64(1)<<incrementWidth-1
	entries = slices.Grow(entries[:0], count)[:count]
	for i := range entries {
		field := readField(suffixes, suffixOffset, suffixMask)
		newHashMask := -(field & 1)
		hash += readField(increments, incrementOffset, incrementMask&newHashMask)
		entries[i] = Entry{hash, minSuffix + field>>1}
		suffixOffset, incrementOffset = suffixOffset+suffixWidth, incrementOffset+incrementWidth&uint(newHashMask)
	}
	d.hash, d.suffixOffset, d.incrementOffset, d.remainingCount = hash, suffixOffset, incrementOffset, d.remainingCount-count
	return entries
}
