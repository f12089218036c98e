package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// The fast paths depend on a value's size, and on the bytes before and after it.
func TestVarintsMatchStandardLibraryAtEveryPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		value, start, suffixSize := random.Uint64()>>random.IntN(65), random.IntN(10), random.IntN(10)
		expected := slices.Concat(binary.AppendUvarint(make([]byte, start), value), bytes.Repeat([]byte{0x55}, suffixSize))
		end := len(expected) - suffixSize
		actual := bytes.Repeat([]byte{0x55}, len(expected))
		clear(actual[:start])
		if size := len(AppendUint(actual[:start:len(actual)], value)); size != end || !bytes.Equal(actual, expected) {
			t.Fatalf("AppendUint(%#x) ends at %d in %x, expected %d in %x", value, size, actual, end, expected)
		}
		reader := Reader{data: expected, offset: start}
		if decoded := reader.ReadUint(); decoded != value || reader.offset != end || reader.Err() != nil {
			t.Fatalf("ReadUint at %d of %x = %#x and ends at %d, expected %#x and %d", start, expected, decoded, reader.offset, value, end)
		}
		reader = Reader{data: expected[:start+random.IntN(end-start)], offset: start}
		if decoded := reader.ReadUint(); decoded != 0 || reader.Err() == nil {
			t.Fatalf("ReadUint accepted a truncated %x as %#x", expected[start:end], decoded)
		}
	}
}
