package sstable

import (
	"bytes"
	"slices"
)

// LostKeysError is the damage that stopped a Cursor, and its position.
type LostKeysError struct {
	cause error
	File  *File
	// key is in the bad block, or is the sought key if the file has no index.
	key []byte
}

func (e *LostKeysError) Error() string { return e.cause.Error() }

func (e *LostKeysError) Unwrap() error { return e.cause }

// FindLastKey returns the key after which the file is readable again, or has a gap between its ranges. It reads the disk.
func (e *LostKeysError) FindLastKey() []byte {
	f := e.File
	i, _ := slices.BinarySearchFunc(f.Ranges, e.key, func(keys KeyRange, key []byte) int { return bytes.Compare(keys.Last, key) })
	rangeEnd := f.Ranges[min(i, len(f.Ranges)-1)].Last
	if f.index == nil {
		return rangeEnd
	}
	input, block := input{mode: Blocking}, f.index.findBlock(e.key)
	for ; bytes.Compare(f.index.getLastKey(block), rangeEnd) < 0; block++ {
		if _, err := f.readBlock(&input, block+1); err == nil {
			break
		}
	}
	return f.index.getLastKey(block)
}
