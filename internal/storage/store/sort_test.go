package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// The alphabets give keys with long common prefixes, trailing zero bytes, duplicates and sparse differing bits.
func TestSortKeepsLastRecordOfEachKey(t *testing.T) {
	alphabets := []string{"\x00", "\x00\x00\x00\x01", "0123456789", "\x00\x55\xaa\xff", "\x00\x55", "aaaaaaaaaaaaaaab"}
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		alphabet, prefix := alphabets[random.IntN(len(alphabets))], bytes.Repeat([]byte{'p'}, random.IntN(20))
		var data arena
		var offsets []uint32
		lastOffsets, maxSuffixSize := map[string]uint32{}, 1+random.IntN(40)
		for range random.IntN(2 << random.IntN(12)) {
			key := slices.Clone(prefix)
			if random.IntN(500) == 0 {
				key = key[:len(key)/2]
			}
			for range random.IntN(maxSuffixSize) {
				key = append(key, alphabet[random.IntN(len(alphabet))])
			}
			lastOffsets[string(key)], offsets = uint32(len(data)), append(offsets, uint32(len(data)))
			data.appendRecord(key, nil)
		}
		var expected []uint32
		for _, key := range slices.Sorted(maps.Keys(lastOffsets)) {
			expected = append(expected, lastOffsets[key])
		}
		if sorted := sortOffsetsOnce(data, offsets); !slices.Equal(sorted, expected) {
			t.Fatalf("seed %d: %d sorted offsets differ from the expected %d", seed, len(sorted), len(expected))
		}
		freeSlice(data)
	}
}
