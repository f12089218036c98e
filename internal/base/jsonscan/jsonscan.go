// Package jsonscan splits JSON into raw members without allocating. It checks structure only, so it is for
// the server's responses on hot paths, not for users' input.
package jsonscan

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strconv"
)

// Scanner iterates over the members of one object or the elements of one array.
type Scanner struct {
	// Name is the current member's name without quotes; escapes are not decoded. Value is its raw value.
	Name, Value []byte
	data        []byte
	offset      int
	isObject    bool
	isComplete  bool
}

// New returns a Scanner for the object or array at the start of data.
func New(data []byte) Scanner {
	offset := skipSpace(data, 0)
	if offset == len(data) || data[offset] != '{' && data[offset] != '[' {
		return Scanner{}
	}
	return Scanner{data: data, offset: offset + 1, isObject: data[offset] == '{'}
}

// Next advances to the next member. It returns false at the end and on malformed input; see IsComplete.
func (s *Scanner) Next() bool {
	if !s.NextName() {
		return false
	}
	end := skipValue(s.data, s.offset)
	if end <= s.offset {
		return false
	}
	s.Value, s.offset = s.data[s.offset:end], end
	return true
}

// NextName advances to the start of the next value without scanning it. Enter must follow.
func (s *Scanner) NextName() bool {
	data := s.data
	offset := skipSpace(data, s.offset)
	if offset < len(data) && data[offset] == ',' {
		offset = skipSpace(data, offset+1)
	}
	if offset >= len(data) {
		return false
	}
	if data[offset] == '}' || data[offset] == ']' {
		s.offset, s.isComplete = offset, true
		return false
	}
	if s.isObject {
		end := skipString(data, offset)
		if data[offset] != '"' || end < 0 {
			return false
		}
		s.Name = data[offset+1 : end-1]
		offset = skipSpace(data, end)
		if offset == len(data) || data[offset] != ':' {
			return false
		}
		offset = skipSpace(data, offset+1)
	}
	s.offset = offset
	return offset < len(data)
}

// Enter returns a Scanner for the value at which NextName stopped, so that nested data is scanned only once.
func (s *Scanner) Enter() Scanner { return New(s.data[s.offset:]) }

// Leave continues after the value that inner, a result of Enter, has scanned to its end.
func (s *Scanner) Leave(inner *Scanner) {
	if inner.isComplete {
		s.offset += inner.offset + 1
	} else {
		s.offset = len(s.data)
	}
}

// IsComplete reports whether the closing bracket was reached.
func (s *Scanner) IsComplete() bool { return s.isComplete }

// GetText returns Value without its quotes, or nil if it is not a string. Escapes are not decoded.
func (s *Scanner) GetText() []byte {
	if len(s.Value) < 2 || s.Value[0] != '"' {
		return nil
	}
	return s.Value[1 : len(s.Value)-1]
}

// GetCount returns Value as a non-negative integer, or -1.
func (s *Scanner) GetCount() int64 {
	value, err := strconv.Atoi(string(s.Value))
	if err != nil || value < 0 {
		return -1
	}
	return int64(value)
}

func skipSpace(data []byte, offset int) int {
	for offset < len(data) && data[offset] <= ' ' {
		offset++
	}
	return offset
}

// skipString returns the offset after the string that starts at offset, or -1.
func skipString(data []byte, offset int) int {
	for {
		length := bytes.IndexByte(data[offset+1:], '"')
		if length < 0 {
			return -1
		}
		start, isEscaped := offset, false
		offset += length + 1
		for i := offset - 1; i > start && data[i] == '\\'; i-- {
			isEscaped = !isEscaped
		}
		if !isEscaped {
			return offset + 1
		}
	}
}

// skipValue returns the offset after the value that starts at offset, or -1.
func skipValue(data []byte, offset int) int {
	switch data[offset] {
	case '"':
		return skipString(data, offset)
	case '{', '[':
		return skipContainer(data, offset)
	}
	for ; offset < len(data); offset++ {
		if c := data[offset]; c == ',' || c == '}' || c == ']' || c <= ' ' {
			return offset
		}
	}
	return -1
}

// skipContainer returns the offset after the object or array that starts at offset, or -1. It reads eight bytes at a time,
// and stops only at brackets and backslashes. A bracket is inside a string if an odd number of quotes precede it.
func skipContainer(data []byte, offset int) int {
	for depth, quoteCount := 0, 0; offset < len(data); {
		word := loadWord(data[offset:])
		folded := word | 0x20*eachByte // This turns square brackets into braces.
		stops := markBytes(folded, '{') | markBytes(folded, '}') | markBytes(word, '\\')
		beforeFirstStop := stops&-stops - 1
		quoteCount += bits.OnesCount64(markBytes(word, '"') & beforeFirstStop)
		if stops == 0 {
			offset += 8
			continue
		}
		offset += bits.TrailingZeros64(stops)/8 + 1
		switch c := data[offset-1]; {
		case c == '\\':
			offset++
		case quoteCount%2 == 1:
		case c == '{' || c == '[':
			depth++
		case depth == 1:
			return offset
		default:
			depth--
		}
	}
	return -1
}

const eachByte = 0x0101010101010101

// loadWord returns the first eight bytes of data, padded with zeros.
func loadWord(data []byte) uint64 {
	if len(data) >= 8 {
		return binary.LittleEndian.Uint64(data)
	}
	var padded [8]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}

// markBytes returns the high bit of each byte of word that equals value.
func markBytes(word, value uint64) uint64 {
	const lowBits = 0x7f * eachByte
	difference := word ^ value*eachByte
	return ^(difference&lowBits + lowBits | difference | lowBits)
}
