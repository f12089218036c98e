// Package jsonscan splits JSON into raw members without allocating. It checks structure only, so it is for
// the server's responses on hot paths, not for users' input.
package jsonscan

import (
	"bytes"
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
		if offset = skipSpace(data, end); offset == len(data) || data[offset] != ':' {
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
	for depth := 0; offset < len(data); {
		switch data[offset] {
		case '"':
			if offset = skipString(data, offset); offset < 0 || depth == 0 {
				return offset
			}
			continue
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return offset
			}
			if depth--; depth == 0 {
				return offset + 1
			}
		case ',', ' ', '\n', '\r', '\t':
			if depth == 0 {
				return offset
			}
		}
		offset++
	}
	return -1
}
