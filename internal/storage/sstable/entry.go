package sstable

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Entry is a key of an index table. Suffix has an index into a Dictionary above the key's last 4 bytes.
type Entry struct{ Hash, Suffix uint64 }

// Dictionary has the distinct middles of a set of keys: the bytes between the hash and the last 4.
// If it is sorted, entries sort as their keys do.
type Dictionary []string

// IsBefore orders entries by Hash and then by Suffix.
func (e Entry) IsBefore(other Entry) bool { return e.subtract(other) != 0 }

// subtract returns the borrow of e - other. It has no branch, since none on a hash can be predicted.
func (e Entry) subtract(other Entry) uint64 {
	_, borrow := bits.Sub64(e.Suffix, other.Suffix, 0)
	_, borrow = bits.Sub64(e.Hash, other.Hash, borrow)
	return borrow
}

// AppendKey appends the key that entry stands for.
func (d Dictionary) AppendKey(buffer []byte, entry Entry) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, entry.Hash)
	buffer = append(buffer, d[entry.Suffix>>32]...)
	return binary.BigEndian.AppendUint32(buffer, uint32(entry.Suffix))
}

// NewTranslator returns a function that makes entries of d refer to sorted, which has all elements of d.
func (d Dictionary) NewTranslator(sorted Dictionary) func(entries []Entry) {
	if slices.Equal(d, sorted) {
		return func([]Entry) {}
	}
	indexes := make([]int, len(d))
	for i, middle := range d {
		indexes[i], _ = slices.BinarySearch(sorted, middle)
	}
	return func(entries []Entry) {
		for i, entry := range entries {
			entries[i].Suffix = uint64(indexes[entry.Suffix>>32])<<32 | uint64(uint32(entry.Suffix))
		}
	}
}
