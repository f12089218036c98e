package codec

import (
	"encoding/binary"
	"math/bits"
)

// CountCommonBytes returns the size of the common prefix of a and b.
func CountCommonBytes(a, b []byte) (count int) {
	size := min(len(a), len(b))
	for ; count+8 <= size; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < size && a[count] == b[count] {
		count++
	}
	return count
}
