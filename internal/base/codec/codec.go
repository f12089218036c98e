// Package codec has the primitives of the binary disk and wire formats: varints and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports input that is truncated or has an invalid length.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendUint appends an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte {
	if value < 0x80 {
		return append(buffer, byte(value))
	}
	return appendLongUint(buffer, value)
}

// appendLongUint writes the sequences and timestamps of every row in two stores, where a loop takes one step per byte.
func appendLongUint(buffer []byte, value uint64) []byte {
	start, size := len(buffer), (bits.Len64(value)+6)/7
	if size < 4 || size > 8 || start+size > cap(buffer) {
		return binary.AppendUvarint(buffer, value)
	}
	word := value&0x000000000fffffff | value&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	word |= 0x0080808080808080 >> (8 * (8 - size) & 63)
	buffer = buffer[:start+size]
	binary.LittleEndian.PutUint32(buffer[start:], uint32(word))
	binary.LittleEndian.PutUint32(buffer[start+size-4:], uint32(word>>(8*(size-4)&63)))
	return buffer
}

// AppendInt appends a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte {
	return AppendUint(buffer, uint64(value<<1^value>>63))
}

// AppendBool appends one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// Reader decodes a buffer without copying. After the first error every read returns zero, so callers check Err once.
type Reader struct {
	data []byte
	// offset advances instead of data, which would cost three stores and a write barrier per field.
	offset   int
	isFailed bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.isFailed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.offset, r.isFailed = nil, 0, true }

// HasMore reports whether unread input remains.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// PeekRest returns the unread input without consuming it.
func (r *Reader) PeekRest() []byte { return r.data[r.offset:] }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() byte {
	if !r.HasMore() {
		r.Fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadBool reads a value written by AppendBool.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// peekSmallUint returns the next varint if it has one byte, and otherwise at least 0x80.
func (r *Reader) peekSmallUint() uint64 {
	if uint(r.offset) < uint(len(r.data)) {
		return uint64(r.data[r.offset])
	}
	return 0x80
}

// ReadUint reads a value written by AppendUint.
func (r *Reader) ReadUint() uint64 {
	if value := r.peekSmallUint(); value < 0x80 {
		r.offset++
		return value
	}
	// The loop of binary.Uvarint has a branch per byte.
	if len(r.data) >= 8 {
		start := min(r.offset, len(r.data)-8)
		// Bytes beyond the end become 0xff, which ends no value.
		word := ^(^binary.LittleEndian.Uint64(r.data[start:]) >> (8 * uint(r.offset-start)))
		if lastBytes := ^word & 0x8080808080808080; lastBytes != 0 {
			r.offset += bits.TrailingZeros64(lastBytes)/8 + 1
			word &= lastBytes ^ (lastBytes - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(r.PeekRest())
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// ReadInt reads a value written by AppendInt.
func (r *Reader) ReadInt() int64 {
	value := r.ReadUint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the number of following elements. Each takes at least one byte, which bounds allocations.
func (r *Reader) ReadCount() int {
	count := r.ReadUint()
	if count > uint64(len(r.data)-r.offset) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a value written by AppendBytes. The result aliases the input.
func (r *Reader) ReadBytes() []byte {
	if size := int(r.peekSmallUint()); size < 0x80 && size < len(r.data)-r.offset {
		start, end := r.offset+1, r.offset+1+size
		r.offset = end
		return r.data[start:end:end]
	}
	size := r.ReadCount()
	r.offset += size
	return r.data[r.offset-size : r.offset : r.offset]
}
