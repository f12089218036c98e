package http2

import (
	"slices"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// lookupBitCount covers the codes of all but the rarest printable characters, and most pairs of digits and lower-case letters.
const lookupBitCount = 12

// huffmanEntry has the one or two symbols whose codes start a sequence of lookupBitCount bits. It is zero if the first
// code is longer.
type huffmanEntry struct {
	symbols                      [2]byte
	firstBitCount, totalBitCount uint8
}

var huffmanTable = buildHuffmanTable()

func buildHuffmanTable() *[1 << lookupBitCount]huffmanEntry {
	var table [1 << lookupBitCount]huffmanEntry
	for symbol := range 256 {
		// Eight copies of a code have as many bytes as the code has bits.
		encoded := hpack.AppendHuffmanString(nil, strings.Repeat(string([]byte{byte(symbol)}), 8))
		freeBitCount := lookupBitCount - len(encoded)
		if freeBitCount < 0 {
			continue
		}
		code := (int(encoded[0])<<8 | int(encoded[1])) >> (16 - len(encoded))
		for suffix := range 1 << freeBitCount {
			table[code<<freeBitCount|suffix] = huffmanEntry{[2]byte{byte(symbol)}, uint8(len(encoded)), uint8(len(encoded))}
		}
	}
	for index := range table {
		entry := &table[index]
		next := &table[index<<entry.firstBitCount%len(table)]
		if entry.firstBitCount+next.firstBitCount <= lookupBitCount {
			entry.symbols[1], entry.totalBitCount = next.symbols[0], entry.firstBitCount+next.firstBitCount
		}
	}
	return &table
}

// appendHuffmanDecoded decodes short codes by table (journal/decisions/api/http-server.md). It leaves any other string, and so every
// invalid one, to package hpack.
func appendHuffmanDecoded(output, encoded []byte) (_ []byte, isValid bool) {
	const minCodeBitCount = 5
	size := len(output)
	output = slices.Grow(output, 8*len(encoded)/minCodeBitCount+len(huffmanEntry{}.symbols))
	buffer, rest := output[:cap(output)], encoded
	// The highest bitCount bits of window are unread.
	var window uint64
	var bitCount uint8
	for {
		if bitCount < lookupBitCount {
			for ; bitCount <= 56 && len(rest) > 0; bitCount, rest = bitCount+8, rest[1:] {
				window |= uint64(rest[0]) << ((56 - bitCount) % 64)
			}
		}
		entry := huffmanTable[window>>(64-lookupBitCount)]
		usedCount := entry.totalBitCount
		if usedCount > bitCount {
			usedCount = entry.firstBitCount
		}
		if usedCount == 0 || usedCount > bitCount {
			break
		}
		*(*[2]byte)(buffer[size:]) = entry.symbols
		size += 1 + int((entry.firstBitCount-usedCount)>>7) // The difference wraps if the second symbol is used.
		window <<= usedCount % 64
		bitCount -= usedCount
	}
	if isPadding := bitCount < 8 && window == ^(^uint64(0)>>bitCount); isPadding {
		return buffer[:size], true
	}
	text, err := hpack.HuffmanDecodeToString(encoded)
	return append(output, text...), err == nil
}
