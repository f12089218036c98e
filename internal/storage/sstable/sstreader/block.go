package sstreader

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A key's trailer is its kind and its sequence number.
	keyTrailerSize = 8
	// From Pebblev3 on, the highest bit of a restart point is a flag.
	restartOffsetMask = 1<<31 - 1
)

type entry struct {
	key, value []byte
	kind       pebble.InternalKeyKind
}

// decodeEntry splits the entry at the start of data. Its key is sharedSize bytes of the previous key, then keySuffix.
func decodeEntry(data []byte) (sharedSize int, keySuffix, value, rest []byte) {
	var sizes [3]int
	for i := range sizes {
		size, encodedSize := binary.Uvarint(data)
		sizes[i], data = int(size), data[encodedSize:]
	}
	return sizes[0], data[:sizes[1]], data[sizes[1] : sizes[1]+sizes[2]], data[sizes[1]+sizes[2]:]
}

// seekEntry returns the first entry of a verified block whose key is at least key. The entry's key is in keyBuffer.
// A block is its entries, the offsets of the restart points, which are entries that have their whole key, and their count.
func seekEntry(block, key []byte, keyBuffer *[]byte) (found entry, isFound bool) {
	restartCount := int(binary.LittleEndian.Uint32(block[len(block)-4:]))
	entries, restarts := block[:len(block)-4-4*restartCount], block[len(block)-4-4*restartCount:]
	if len(entries) == 0 {
		return found, false
	}
	getRestart := func(i int) []byte { return entries[binary.LittleEndian.Uint32(restarts[4*i:])&restartOffsetMask:] }
	next := sort.Search(restartCount, func(i int) bool {
		_, restartKey, _, _ := decodeEntry(getRestart(i))
		return bytes.Compare(restartKey[:len(restartKey)-keyTrailerSize], key) >= 0
	})
	for data := getRestart(max(next-1, 0)); len(data) > 0; {
		sharedSize, keySuffix, value, rest := decodeEntry(data)
		*keyBuffer, data = append((*keyBuffer)[:sharedSize], keySuffix...), rest
		if keySize := len(*keyBuffer) - keyTrailerSize; bytes.Compare((*keyBuffer)[:keySize], key) >= 0 {
			return entry{(*keyBuffer)[:keySize], value, pebble.InternalKeyKind((*keyBuffer)[keySize])}, true
		}
	}
	return found, false
}
