// Package ascii classifies text eight bytes at a time.
package ascii

import (
	"encoding/binary"
	"math/bits"
)

const ones, highBits = 0x0101010101010101, 0x8080808080808080

// CountPrintable returns the size of the prefix of text that has only the bytes from ' ' to '~', except for two of them.
// The value 0 excludes no further byte.
func CountPrintable(text []byte, firstExcluded, secondExcluded byte) int {
	if len(text) < 8 {
		for i, c := range text {
			if c < ' ' || c > '~' || c == firstExcluded || c == secondExcluded {
				return i
			}
		}
		return len(text)
	}
	first, second := uint64(firstExcluded)*ones, uint64(secondExcluded)*ones
	for start := 0; ; start = min(start+8, len(text)-8) {
		// A term sets the high bit of the first byte that fails its test. Its carry or borrow changes only later bytes.
		word := binary.LittleEndian.Uint64(text[start:])
		if marks := (word | (word + ones) | (word - ' '*ones) | ((word ^ first) - ones) | ((word ^ second) - ones)) & highBits; marks != 0 {
			return start + bits.TrailingZeros64(marks)/8
		}
		if start == len(text)-8 {
			return len(text)
		}
	}
}

// IsPrintable reports whether text has only the bytes from ' ' to '~'.
func IsPrintable(text []byte) bool { return CountPrintable(text, 0, 0) == len(text) }

// CountUnescaped returns the size of a prefix of text that stands for itself in a JSON string.
func CountUnescaped(text []byte) int { return CountPrintable(text, '"', '\\') }
