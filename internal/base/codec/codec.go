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
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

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

// ReadUint reads a value written by AppendUint.
func (r *Reader) ReadUint() uint64 {
	rest := r.PeekRest()
	if len(rest) > 0 && rest[0] < 0x80 {
		r.offset++
		return uint64(rest[0])
	}
	// The loop of binary.Uvarint has a branch per byte.
	if len(rest) >= 8 {
		word := binary.LittleEndian.Uint64(rest)
		if lastBytes := ^word & 0x8080808080808080; lastBytes != 0 {
			r.offset += bits.TrailingZeros64(lastBytes)/8 + 1
			word &= lastBytes ^ (lastBytes - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(rest)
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
	size := r.ReadCount()
	r.offset += size
	return r.data[r.offset-size : r.offset : r.offset]
}
